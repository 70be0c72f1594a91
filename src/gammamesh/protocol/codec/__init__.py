"""Frames, codecs and authentication. No I/O."""
