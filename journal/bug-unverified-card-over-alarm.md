# An Unverified card stood over an alarm, and took any number of acceptances

- **Reproduction:** In a replay, 21 cps stands for 200 s, is away for 50 s and returns. 16 s after it leaves, the region lists an item of 60 m
  radius at its position, and keeps it through the next alarm. With a pause of 30 s or 120 s, no item is listed during that alarm.
- **Cause:** The item waits for a quiet stretch, which the returned source prevents. The desk listed it as it came, and refused only a
  second *pending* acceptance.
- **Fix:** The desk omits a `possible_source` item while an alarm that began after it stands at its centre. It refuses to accept an item
  whose acceptance the region has logged.
- **Rejected:** Omitting every item that an alarm touches. A newer item there is about a further source, and one off centre about another position.
- **Cost:** The rest of the circle has no card until the alarm ends. The region is in alarm meanwhile, so it is never `clear`.
- **Tests:** `tests/desk/test_acceptances.py`.
