# When `clear` may skip a cell that has not excluded an onset

## Problem

A marginal slow cell that stayed open was called blind, and so was one that rain had blinded. `clear` waited for neither, although a source is one reason why a cell
stays open. An independent review of the engine found `clear` over 2 of 112 sources in `weather-delay` (5570014, 5570020). The checker took the class that the engine reported at
the time, so it excused both. It now gives a cell that has become blind the slow deadline.

## Options

Four source-free `rain-clear` seeds from 5600000 gave 1,826 tests with `clear` in rain and 653 in the dry hours after it. In 1,566 and 311 of them, a cell was waived.
A target source there has a median z of 2.9 to 3.9 in rain, and 3.8 to 6.6 when dry. The comparison with the baseline is linear, so a source was added to its scores.
The ranges are over the seeds, and the shares are for one test.

| A cell is waived | Sources under `clear`: rain | Dry | `clear` lost: rain | Dry |
|---|---|---|---|---|
| Before: below 4.5 nats of an excess in rain, and 7 when dry | 27 to 40% | 0 to 19% | | |
| Never | 0 | 0 | 86% | 48% |
| At first in rain: while the target's log likelihood ratio is below 2 | 9 to 16% | 0 to 1% | 9% | 3% |
| Chosen when dry: below 0 | 2 to 5% | under 0.5% | 27% | 9% |
| Below -2 | 0 to 1% | under 0.5% | 43% | 19% |

An exclusion needs z of about 7, which these cells never reach again, so "never" leaves a harbor undecided after each shower until every such cell has been surveyed.
The two demands conflict. With 0 in rain too, a day of weather in `test_targets.py` was `clear` for 48% of its rain, against a gate of 60%; with 2, for 62%.
A baseline with over 30 dry minutes since has gained
drift, so it only continues a test that withholds `clear`.

## What failed

Making the cell a suspect whenever it withheld `clear` in dry weather. A ratio just above 0 often falls again, and `clear` then followed a suspicion (`false-clear` 2000137).
With 4.5 nats that still happened (`false-clear` 1). Only an excess of 7 nats, which needs an exclusion to end, is now a suspect. Below that, the region is `undecided` without a position.

## Measurements

Fresh seeds, from 8e54bb63 to 14402e3a, with the stricter checker on both. That commit still had 0 nats in rain and made open cells suspects, so the last two rows overstate the
present cost; they were not measured again. A suspect shows a threat within 60 m. The samples are too small to show a change in misses or false `clear`: 0 of 160 bounds that at 1.9%.

| Kind | Seeds | Missed threats; of those not shown | False `clear` | Time `clear` | Decisions a region-hour | Circles without a source, in a region on average; new ones an hour | Time with a suspect that has no source |
|---|---|---|---|---|---|---|---|
| `working-port` | 8 from 6230000 | 5 of 64 in both; 4 to 2 | 0 in both | 24% in both | 125 to 128 | 0.06 to 0.12; 1.1 to 1.9 | 0.5 to 4.2% |
| `dry` | 8 from 6220000 | 3 of 32 in both; 0 | 0 in both | 84% in both | 3.6 to 3.8 | 0 in both | 0 in both |
| `weather-delay` | 16 from 6200000 | 5 of 64 in both; 0 | 0 in both | 41 to 35% | 2.7 to 3.0 | 0.002 to 0.005; 0.01 | 0.7 to 7.4% |
| `rain-clear` | 5 from 6210000 | | | 63 to 52% | 1.8 to 2.1 | 0.005 to 0.013; 0.05 in both | 2.3 to 6.9% |

## In rain: one test of all waived cells

With 2 nats in rain, both seeds above still got `clear`. A threshold of 0 fixed both, but left 48% of `clear` in the rain of `test_targets.py`, whose gate is 60%. The last commit with 0 in rain is 346a18a9.

The highest ratio of any cell was the wrong statistic. In rain a target often has z near 1, so every such cell has a ratio near 0 nats, with or without a source. In 5570014, 162 of them were waived, and the source's had -0.3 nats.
In the gate's second shower, 3 to 31 were, with a highest of 0.1. What separates the two is how much area is left unexcluded. The sum of the likelihood ratios over the waived cells measures area and evidence together. By the
lemma of Neyman and Pearson it is the best test against a source at a random position, and its threshold bounds the share of sources that pass one test.

The rules only withhold `clear`, so all were scored on recorded runs from seed 6860000: 96 source-free region-showers, and 233 target sources whose squared excesses sum to under 24 cps^2, watched for up to 4,000 s.
A false `clear` is one from 900 s on. The gate's column is an approximation from the engine's own wetness, and reads 2 points high.

| `clear` in rain is withheld | `clear` in rain: 96 showers; the gate | Sources under `clear`; for how many pages | Pages of the two seeds |
|---|---|---|---|
| Never | 46.1; 65.0% | 6; 100 | 1, 57 |
| Before: one cell above 2 nats | 39.5; 63.9% | 3; 20 | 1, 4 |
| One cell above 1 nat | 35.2; 58.4% | 2; 8 | 0, 0 |
| One cell above 0 | 28.9; 50.6% | 1; 3 | 0, 0 |
| One cell above 2 nats in the smoother's test of its open onsets | 38.0; 50.6% | 3; 37 | 0, 13 |
| Above 2 nats, or above 4 in that test at an age of 900 s, remembered | 37.8; 64.2% | 1; 3 | 0, 0 |
| Summed odds above 2% | 38.3; 63.3% | 1; 3 | 0, 0 |
| Chosen: above 1.5% | 37.1; 62.5% | 1; 3 | 0, 0 |
| Above 0.7% | 33.9; 55.7% | 1; 3 | 0, 0 |
| Whenever a cell is waived | 4.5; 30.0% | 1; 3 | 0, 0 |

The remembered test does as well, but needs new state in every checkpoint. The chosen rule replaces the 2 nats, and a second rule of 2 nats for cells that were open by a little. The source that is left had no waived cell:
its onset was wrongly excluded, and it was a suspect after 1,152 s.

Wrong guess: that the smoother's test is the sharper one, because its z is 4 where the comparison's is 1. Its errors grow with the onset's age, and in the gate's first shower it gave a source-free cell 9.9 nats for hours.

Dry weather keeps its rule. Drift moves every ratio of an old baseline toward 0 nats, so a sum could withhold `clear` for good.

**Tests.** `test_a_source_whose_cell_turns_blind_is_never_cleared` in `tests/known_issues/test_campaign_seeds.py`, and `tests/engine/internals/test_open_cells.py`.
