# Zones, links and regulators on the 8500-node feeder

All runs are the IEEE 8500-node feeder with 2,400 solar inverters and 600 batteries. The control rule changed between
the sections below, so compare figures only within one.

## The regulators are a second controller
The first runs broke fairness in the cloud and everything at noon. To tell the rule's faults from the feeder's, a
perfect controller was tried: one ratio for each phase, set at once from every voltage, holding the highest customer at a target in full sun.

| load | target | ratio before the first tap | ratio after 400 s | operations | lowest customer |
|---|---|---|---|---|---|
| 1.0 | 1.049 | -0.13 | -0.26 | 26 | 1.013 |
| 1.0 | 1.040 | -0.24 | -0.6 to -0.9 | 82 | 0.958 |
| 0.25 | 1.049 | -0.6 | -1.5 to -2.0 | 165 | 0.926 |

The regulators restore what the inverters take away, so each 0.001 pu of guard is paid for again and again. That is why a
regulated feeder gets a narrow guard. At light load no common ratio comes to rest inside the band with these regulator
settings. The cure there is a lower set-point, which a scenario cannot change.

The rule's own faults, found in the same runs: an urgent claim counted the raise that it had just caused, and ran from
0.4 to 0.98 in 1.5 s where 0.2 was needed; runs of taps were taken for a trend; and droop, 0.001 pu wide against a swing of 0.3, went into a limit cycle.

A smaller fleet was not the answer. With solar of 2.6 and 1.3 kW for 4.5, the same promises broke, so the default size stayed.

## One zone for a phase, or one for each section between regulators
| zones | cloud, 3 seeds: customer-seconds | fair | operations | an hour: longest spell | customer-seconds |
|---|---|---|---|---|---|
| **phase** | 734 to 1,107 | 30 to 51% | 95 to 99 | 7.0 s | 3,086 |
| section | 208 to 234 | 95 to 98% | 69 to 73 | 131 s | 389,163 |

On the cloud alone sections looked like the clear winner, and nearly became the default. They are quicker to cross, and the
section behind a regulator can absorb without dragging down the far end. The hour showed the price. A section that
absorbs lowers the end of the section above it, that one injects, and the regulator between them keeps both at it until
they sit at +2 and -2. A phase's single ratio cannot fight itself. (The phase's hour was run one revision of the rule later than the rest.)

## Links within a phase, or to the nearest radios
| links | cloud: customer-seconds | fair | messages, of naive | noon: customer-seconds | messages |
|---|---|---|---|---|---|
| **nearest of the same zone** | 734 | 40% | 11.7% | 8,710 | 12.7% |
| nearest of any zone, with relays | 1,225 | 14% | 22.8% | 11,039 | 25.0% |

Short links to other phases add hops, and a radio then speaks for up to three zones. The first is also the scenario
format's own default, so no `links.csv` is needed and `devices.csv` can be edited.

## Being fair to InvControl
Its low-pass filter starts at zero power, so the first benchmark charged it with a sag to 0.927 pu and 744 customer-seconds of its
own making. The clue was 5 kWh curtailed with no customer near 1.06 pu. With the filter warmed up it has 221, and
agrees with fairvolt's own `ieee1547` rule: 45 and 40 customer-seconds after the first 10 s, 56 and 58 operations.
