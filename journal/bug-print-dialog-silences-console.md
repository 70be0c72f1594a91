# The console neither sounded nor updated while its Print dialog was open

Found by an independent check of the clients. The release has it too.

## How it showed

An alarm opened and escalated behind the dialog, with no sound for 66 s.

## Cause

The Print button called `window.print()`, which blocks the page's timers and polling.

## Fix

The pages name the browser's own shortcut in place of the button. With that dialog open, headed Chromium sounded at once.
Other browsers are untested. Printing a copy from a second window was rejected: a browser may run both windows on one thread.

## Test

`test_no_control_opens_a_print_dialog_that_blocks_the_page` in `tests/desk/console/test_report.py`. Headless Chromium has no dialog.
