# `restore` kept whatever file was already there

**Found by** an independent test of the operator's tools (OP1, OP5, OP6), and a public report (PR3).

**How it showed.** A desk's disk was replaced, and its enabled unit started it once before the restore. That start drew random tokens and an empty reserve
file. `restore` exited 0 and kept both. The desk then refused the site's tokens, could not read its peer, lacked a Threat and accepted a revoked login. An attachment
or `credentials.json` that had become empty stayed empty. The backup of desk 1 also replaced the database of desk 0.

**Cause.** One rule, "never overwrite an extra file", served three kinds of file. It was meant to keep rotated tokens. Both desks' databases have the identity `ID/desk`.

**Fix.** Each kind of extra file has a function that compares the two copies before anything is replaced, and a replaced file is set aside.
An attachment is replaced by the copy that has its digest. The reserve takes the rows of both. Credentials stay only if they are valid and a person installed or edited them:
a desk notes the digest of those that it draws itself. A file `desk-index` names the directory's desk, for `restore` and for the next start.

**Found on the way.** `backup` copied the reserve after the database, so a record that moved from one to the other in between was in neither copy. Extra files are now copied
before and after. `set_aside` could also reuse a name whose write-ahead log was left over.

**Options that lost.** Always restoring the tokens brings leaked ones back. Refusing whenever they differ stops the runbook's ordinary case. A desk's index in the database's
identity needs a migration of four files that are keyed with it, and changes a metric's label.

**Left.** A backup of 0.5.0 does not say which desk made it.

**Tests.** `tests/desk/test_backup.py`, from `test_restore_replaces_the_tokens_of_a_start_on_an_empty_disk` on.
