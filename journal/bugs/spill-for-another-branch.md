# The audit missed a spill for another branch

**How it showed.** Where a healthy and a weak branch fork within one named feeder, the healthy one lost sun for buses that it cannot move, and no harm was kept. The audit judged a spill for each supply, and only a bus of no feeder began one.

**Fix, of the verdict only.** Where a group's spill helps some bus, the audit takes the branch off the way to those buses that spills the most. That spill is needless if it is over 5% of the group's sun, moves none of them by 0.001 pu, and does under a twentieth as much for each kW as the rest.

The last test keeps it from blaming roofs that are merely nearer the source, whose share fairness demands. [Parting at every stiff fork](zones-across-a-busbar.md) had split 8 of 80 generated scenarios. This rule found nothing in 200 `balanced` and 60 `feeders` seeds (from 8810001 and 8820001), and finds the case in `test_one_busbar.py`.
