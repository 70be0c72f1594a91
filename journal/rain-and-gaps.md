# The rain field across gaps and beside sources

## Problem

The smoother fits one rain field to all detectors and then treats it as exact. Three wrong answers followed from what it was fitted to.

| Input | Wrong answer at fcaf8eb |
|---|---|
| A shower rises in a 7-minute gap over 16 standing sources | 4 ended as `signal_lost`, and 14 became three times too strong |
| A source of 30 cps arrives while all 9 detectors of a site are dead for 50 s (simulation seeds 1216 and 5958) | No alarm: the source raised the field to 0.26, which made rain free and each step's error 2 to 4 cps |
| A target source arrives as a first shower rises | 23% were not found in 4 hours; most ended as a `high` detector |

## After a gap

The field's change was limited by the widths of the two adjacent bins. After a gap of many pages that limit was 0.13, or 0.01 in
a bin of one second, so the field lagged and a source's loose excess took the rain.

| Option | Result |
|---|---|
| Grow the field's variance in the gap, and add three deviations to the limit | 0 of 16 wrong. But with 11 of 100 detectors backfilled, their noise moved the field by 0.02 to 0.03, and the region turned wet |
| Keep the variance, and hold the unobserved rise as a separate bound (chosen) | 0 of 16 wrong. Only a significant change uses the bound, so one detector's noise makes no rain |

The bound grows while under half of the detectors are read. The gap no longer adds rough patterns of its own: they follow from
the change of the mean once that is seen.

## Known sources

A detector's weight in the field falls with a known source's excess there, and such a detector commits no rain response.
Weights are relative, because a hotspot reaches every detector, and the field must still follow rain.

Wrong guess: that this would end removed sources in rain sooner. Of 60 target sources removed during a first shower's rise, 5
were in alarm 5 minutes later and 2 after 26 minutes. A removal's step there has an error of 1.3 cps a detector after 5 minutes
and 0.9 after 26, all from the unknown responses. The two had 7 and 12 nats, against a threshold of 15. That is the counts' limit.

## Suspected sources

| Option | First-shower sources found in 4 hours | Other effect |
|---|---|---|
| Refit without the candidate's detectors, once uniform rain has decayed (the research patch) | 96.7% of 240 on `grid` | Caused 1 of the 6 incidents in 14.7 shower weeks; does nothing for small sites |
| Mask every unrefuted, sudden candidate in all later fits | 95.0% of 240 on both layouts | Seeds 1216 and 5958 alarm. Two grazing showers stayed masked, and the region dry, until the side was tested at full length (`rivals.md`) |
| Also mask faults, at least at the target's size, and accept no rival from the unmasked fit | 7 of those 12 misses found; the other 228 were not run again | A side 106 m outside the region passed both thresholds |
| The same, only within a spacing of a detector, and only in uniform rain | Not run | An interior source under a shower's gradient tied with a fault for ever |
| The same, in uniform rain or with detectors on all sides (chosen) | 94.6% of 240 on both layouts | Four old onsets that had passed both thresholds under a mask are more than 8 nats short |

So the masks' gain over the research patch is on small sites, not in this figure, and the aim of 99% is missed. Wrong guess: that
a mask is harmless once the time course says "step". Under a mask at the edge of the detectors, the field is extrapolated, and its
error looks like a source for hours. Onsets 45 to 90 minutes old were 6 of the 9 episodes above the thresholds in one run.

On a small site the field also rose faster than rain can: each one-second bin used the whole unobserved rise again, and the pattern
had no limit (simulation seed 912060). The rise is now used once, and limits each detector.

Masks live in memory for 300 s after their last test. A restart loses them, and the next test sets them again.

## Evidence on partial data

A quarantine, obstruction or disturbance is withdrawn once late readings fill 3% of its window: the detectors within two
spacings, from 180 s before its onset until its acceptance. Everything accepted for one onset goes together.

The earlier rule withdrew a disturbance whenever any page at its onset was late. Extending that to every kind was not run: one
detector that is always late would withdraw each explanation every second. Counting the readings converges, because a renewed
explanation has a longer window.

## Undeclared sizes

Four of the 21 indoor IRSS detectors have 0.37 of the others' background and response. With the source thinned to 16%, 58 of 60
trials were located within 1 m, after 13 s at the median and 76 s at p90. With sizes taken from the background, 60 of 60 were, after
7 and 14 s. Only a level under half of both the neighbors' and the region's counts. A high level is not taken for a large
detector, because that would hide a source that stood during the calibration.
