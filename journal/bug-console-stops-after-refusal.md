# The console stopped polling after one refused request

Found by an independent check of the console.

## How it showed

A desk that restarted with an empty disk refused a login until it had copied it. The console stayed at
"Reconnecting". Escape twice closed Sign in, and a token of spaces gave no error.

## Cause

A 401 ended the polling loop.

## Fix

The console asks for a token and goes on polling, and closes the dialog once the desk accepts the token. The
dialog reopens when it is closed.

## Test

`tests/desk/console/test_sessions.py`: the last two tests.
