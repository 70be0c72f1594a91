# A serial counter that changes its format has wrong lines archived (open)

- **Found by:** the project's own review of serial input.
- **Symptom:** Up to 32 wrong lines, or 128, are sent and archived.
- **Cause:** A change without a jump or a silence shows only in the lines that follow it.
- **State:** Open, and not attempted.
- **Test:** None.
