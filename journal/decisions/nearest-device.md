# Which device a bus belongs to

The audit gives each bus to the group of the electrically nearest device, and commissioning works out each controller's
margin for the buses nearest to it. The promises do not say how distance is measured.

The first version used per-unit impedance, the textbook choice. It passed a test against a search of all paths, and it
was wrong: `fairvolt validate short` listed 98 buses of one feeder under a device of another. A 0.24 kV service has about
0.5 pu on a 1 MVA base and a kilometre of 12.47 kV line 0.006, so a bus went to whichever home on the substation had the
thickest service.

`python benchmarks/nearest_device.py SCENARIO` counts the buses that go to another feeder, and takes the difference
between a bus's voltage and its device's at 30% and 100% sun:

| length of a branch | embedded Harrowmere: other feeder | mean / worst, pu | reference Harrowmere: other feeder | mean / worst | IEEE 8500, 3,000 devices: mean / worst |
|---|---|---|---|---|---|
| per-unit impedance | 2,292 | 0.0028 / 0.0294 | 1,389 | 0.0031 / 0.0361 | 0.0014 / 0.1392 |
| **ohms** | 5 | 0.0016 / 0.0124 | 1 | 0.0015 / 0.0132 | 0.0001 / 0.0098 |
| the largest voltage drop that it can carry | 2 | 0.0014 / 0.0107 | 1 | 0.0014 / 0.0108 | 0.0001 / 0.0121 |

The drop is the better physics and wins a little on Harrowmere, but loses on the 8500. Ohms won because anyone can work
them out from `buses.csv`, and because a bus then keeps its device when a rating changes. The few strays that remain are
buses that really are fewer ohms from another feeder's device, by way of the substation.
