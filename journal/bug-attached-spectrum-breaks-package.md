# One attached spectrum broke its upload and every package

Found by a review. An independent test of the console found the lost plot.

## How it showed

A spectrum with a live time of 1e300 s got status 500, and so did the incident's package at both desks, for good. Separately, attaching a spectrum's bytes again as `copy.bin` removed its plot.

## Causes

Live times had no range, the classifier overflowed, and only `InputError` was caught. Only the instrument reader had a timeout, and requests waited behind any number of files. The plot's route used a digest's last name.

## Fix

Live times, energies and neutron counts have ranges. A child process parses and classifies each file, with a timeout of 40 s, and any failure becomes that file's `error`. Nothing of that is stored, so files
from earlier releases get the same. A request waits 60 s in all, and leaves no queue behind. The route uses a digest's first name that is a spectrum's.

A thread with a broad `except` would have fixed the status, but cannot be stopped, and shares the desk's interpreter lock.

## Cost

Each file takes about 0.8 s more for the child's imports, and 2 s more for the templates if it holds a background.

## Test

`tests/desk/test_attached_spectra.py`.
