# Sign out left the login usable in other tabs

Found by an independent tester of the console.

## How it showed

After a sign-out, a tab that had left the desk, or the Back button, gave a live console as the signed-out
operator.

## Cause

The token is in sessionStorage, of which each tab keeps a copy for each desk. A sign-out was a message, which
only pages on screen receive.

## Fix

A sign-out also raises a count in the desk's localStorage, through the popup for the other desk. A page
compares it with the count at its sign-in whenever it loads or returns. If the other desk is down and has no
linked page, the sign-in still says so.

## Test

`tests/desk/console/test_sessions.py`: the first two tests.
