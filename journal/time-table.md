# Where the main job's time goes

## The question for separate machines

The target is 50,000 detectors on 1,500 nodes, each a process with an eighth of a core and one transmitter, under the load of a working port. That needs about 150 GB and
70 cores with the simulated detectors, so one machine of 32 cores cannot run it in real time. A smaller site cannot stand in for it: the p99 is set by the busiest few of
500 districts, and a site of 20 regions usually has none of them. The questions are:

1. How long does an alarm take at full size, against its limit, and which phase and which resource make the last ones last?
2. Do the promises and deadlines hold through a real power loss of a sixth of the hosts, a partition and empty disks, at 2% and at 10% loss, with no station above 200 B/s?
