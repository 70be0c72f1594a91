# Dating the lines of a serial counter

## Problem

Three-line bursts at 9600 baud lost 6 of 9 counts. Lines were dated to the preceding seconds only if
one `read` returned them together. On a serial line they arrive byte by byte, so all took one second.

## Options

| Option | Result |
|---|---|
| Wait for silence after every line | Not built. It adds that wait to every alarm, and a short wait splits bursts that USB or a network bridge fragments. |
| Give every line the next free second | Not built. After a real loss of lines, all later counts would be dated too early for good. |
| Wait only after a line that is over 0.5 s late, until its burst fills the gap or 0.6 s of silence | Chosen. Regular lines have no delay. The first line after a real loss waits 0.6 s. |

A burst that fills its gap keeps the phase of the earlier lines. Dated by its arrival, it could be up
to 0.5 s late, take the next line's second, and have that line discarded.

## Values that are not counts per second

Labelled CPM, dose rates and fractions are never sent. Bare numbers can only be judged by their
statistics: successive differences of Poisson counts have a mean square of twice the mean, and those of
a 60 s running sum 1/60 of that. The check reports below 0.08. A simulated day at each of 0.3, 12, 30
and 20,000 cps gave no report. It withholds nothing, because a saturated counter is also smooth and an
approaching source also rises steadily. It cannot tell a scaled 5 s average from counts.

## Converting or withholding instead

A report left wrong values in the archive, so the check was replaced by a converter that holds the first lines.

| Option | Result |
|---|---|
| Send at once, and stop when the format shows | Archives up to 30 wrong values at each start |
| Hold a fixed 30 lines | Not built: it delays every start, though two falls and one Poisson step exclude the other formats |
| Hold until the format shows | Chosen |
| Split the sums of longer intervals | Not built: it would archive seconds that nobody measured |

A moving minute that fills after power-up is an exact running total for 60 s, and its first differences after that
passed for counts (9 and 21 in one seed). Totals of 40 to 90 s of counts are now held. After a refusal, a window that
held both formats was released whole; now both halves must agree, and only the newer one is sent.
