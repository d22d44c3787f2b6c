# Striped against contiguous placement

Contiguous placement gives each host one patch of the mesh. It has the least traffic, but copies travel by radio, so they
need other disks within radio range. Striping deals each patch out to a team of three.

This is the first placement; [placement-for-deaths.md](placement-for-deaths.md) replaced it. At b27fd7b, `python benchmarks/placement.py` ran the cloud in virtual time. An operator asks for 100 changes, and every third host dies
for 40 s at the peak.

| hosts | placement | peers, mean (most) | links between hosts | three disks in range | changes acknowledged | out of band, bus-s | longest spell |
|---|---|---|---|---|---|---|---|
| 3 | striped | 2.0 (2) | 72% | 100% | 100 | 1 | 1.3 s |
| 3 | contiguous | 1.3 (2) | 0% | 0% | 0 | 24,612 | 39.3 s |
| 99 | striped | 7.3 (10) | 73% | 100% | 100 | 1 | 1.1 s |
| 99 | contiguous | 2.4 (5) | 4% | 0.2% | 9 | 0 | 0 |
| 999 | striped | 8.3 (17) | 78% | 100% | 100 | 1 | 1.2 s |
| 999 | contiguous | 2.9 (8) | 34% | 24.5% | 99 | 14 | 5.6 s |

Striping costs three times the peers. That is cheap, because a broadcast travels once to each host and the traffic with the
grid dominates: of about 710 B/s that a host sends for each controller, 600 are its answers.

I expected contiguous placement to lose on voltage at every size. At 99 hosts it is slightly better: a dead third of a feeder
leaves long, well-connected pieces, while striping thins the whole mesh. It loses on durability there all the same.

Patches come from halving the mesh along a breadth-first sweep, which needs no coordinates. Dealing in Cuthill-McKee order
leaves a few neighborhoods on two hosts, and single moves within the team mend them. For 1,000 hosts all this takes 0.15 s.
On a compact zone, small patches have more neighbors: 3,000 devices on 100 hosts give 28 peers each.
