# `export` and `audit` mishandled an earlier plan

- **Found by:** an independent check of the operator's tools.
- **Symptom:** With a plan from before a new district, `export` omitted its readings and its alarm. With one from before a split,
  it raised IndexError, as did `audit` with one from before a move.
- **Cause:** Only the slots of the plan's own regions were checked, and only by `export`.
- **Fix:** Both refuse such a plan. `export` looks for further regions on nodes of any name.
- **Test:** The `..._refuses_a_plan_...` tests in `tests/runtime/test_export.py` and `tests/desk/test_audit.py`.
