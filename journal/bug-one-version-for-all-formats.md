# Three incompatible releases were all version 0.1.0

Found by the project's review, and a second independent check of the operator's tools.

## How it showed

`--version` could not tell them apart, and `pip install` of the newer wheel exited 0 and changed nothing.

## Cause

Nothing tied the version to the formats.

## Fix

The version is 0.4.0, and a test keeps its minor number at or above every stored format's.

## Test

`tests/compatibility/test_version.py`.
