# `--data` overrode `--url`

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** A desk on `0.0.0.0` stores `https://localhost:8600`, which its certificate lacks. `status --data DIR --url URL` ignored the URL, and exited 2.
- **Cause:** The directory came first, so that variables for another desk would not apply.
- **Fix:** It replaces only a URL or token that is absent, or equals its environment variable.
- **Not changed:** `--data` alone needs `localhost` in the certificate. A desk on every interface does not know its public name.
- **Tests:** `tests/desk/test_desk_access.py` and `tests/desk/test_commands.py`.
