"""The radio protocol: codecs, the link layer and the detector mesh."""
