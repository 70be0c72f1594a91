# Spectrum files were misread without a message

Found by an independent test of the files, and by a review.

## How it showed

A table from channel 50 made Cs-137 "medical, F-18". `Live time: 3,600 s` was 3.6 s. The package's N42 file gave 2.6 times the excess if its detectors' backgrounds had different times.
A `--background` file with two spectra silently gave its stored one.

## Causes

Channels were numbered from 0, and the title's number had a parser of its own. The file reader pooled backgrounds, where the desk scales each. 91 generated files then showed that SandiaSpecUtils
also ignores the first channel of SPE, CHN, SPC and N42 files. It ends a number at any comma: `PT3,600S` was 603 s, and grouped counts made 512 channels of 256. Channels from 50 without a header were taken for keV.

## Fix

`offsets.py` finds the first channel. `separators.py` rewrites proven decimal commas before the library reads a file, and refuses doubtful numbers. The desk and the reader share `combine_backgrounds`.
`identify` takes a background file's measurement, with a note.

## What failed

Amptek's files were refused as unclosed XML. Once they were read, the library took their gain for their calibration, so they now need `--energy-calibration`.

## Cost

A table without a header whose energies are in steps of exactly 1 keV is now refused. In an instrument's own format, `3.600` is still a decimal number.

## Test

`tests/spectra/test_file_numbers.py`, and the last test of `tests/spectra/test_classifier.py`.
