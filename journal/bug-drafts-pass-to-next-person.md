# Unsent text passed to the next person

Found by an independent check of the console.

## How it showed

A note typed before a sign-out or revocation was prefilled for the next login, and stored under her name.

## Cause

Drafts belonged to the tab. Only the tab that signed out deleted them, and only those with a text or name.

## Fix

Any change of token deletes all drafts. With the shared token they are kept by name, so a handover hides them
without losing them.

## What failed or was rejected

Deleting drafts at a change of name would lose text to a corrected typing error.

The first fix let Sign out delete text under another name without asking.

## Test

`tests/desk/console/test_sessions.py`: the three tests of drafts.
