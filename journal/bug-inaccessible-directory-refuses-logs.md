# One inaccessible directory refused all logs

Found by a second reading of the fix for linked directories.

## How it showed

`replay` of a mounted disk stopped at its `lost+found`, which 0.1.0 had skipped without a word.

## Cause

The walk that follows links raised an error for each directory that it could not list.

## Fix

Such a directory below the named one is listed with the files that are not read.

## Test

`test_an_inaccessible_directory_is_listed`.
