# `status --data` could not reach a desk with TLS, and ignored `--url`

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A desk listened on `0.0.0.0` with a certificate for its address. `status --data` failed on the name `localhost`, also with `--url`.
- **Cause:** `--data` took precedence over any URL, because one may come from `GAMMAMESH_URL`.
- **Fix:** A `--url` that differs from that variable is used, with the directory's token.
- **Not changed:** `--data` alone needs `localhost` in the certificate. A desk on every interface does not know its public name.
- **Test:** `test_a_url_option_overrides_the_data_directory_but_the_variable_does_not` in `tests/desk/test_commands.py`.
