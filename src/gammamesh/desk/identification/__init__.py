"""Asks the spectrometers near each incident for spectra, and records its isotope class."""
