# Region size and halo width: the detection side

Larger regions and wider halos cost radio bytes, so each needs to earn its size in detection.
`gammamesh evaluate regions` ran six partitions on the same 600 placements, dry and in the rise of a
first shower. The table is in docs/detection-figures.md.

- Regions of 50, 100 and 150 detectors are within 0.5 points of each other when dry. The threshold
  follows each region's share of the budget, so its size cancels. In rain, 50 is 3.5 points below 100,
  and 150 gains nothing. So size can be chosen for the radio alone, from 100 upward.
- Without a halo, p95 rises from 83 s to 186 s: the detectors that would corroborate a source on a
  border belong to the neighbour. The design's prototype, which did not corroborate, lost far less.
- 35 m, one row of detectors, recovers all of that when dry, but is 5 points below 70 m in rain.
  110 m adds 0.5 points or less. The default stays at 70 m.

False alarms were measured only at the default. A narrower halo would probably raise them, since the
known ones come from rain at the edge of a region's detectors (tracking.md).
