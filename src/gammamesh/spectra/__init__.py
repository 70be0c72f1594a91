"""Energy spectra: files, computed templates, the isotope class and dose rates."""
