# A year is 24 days of the real controllers, in weather that is 60 times as fast

**Problem.** An exact day of J1 takes 23 minutes of one core under the default rule with no audit, so a year would take six core-days. The aim was 10 minutes on 8 cores for four rows, with no second copy of the rule.
That buys about two exact days. Figures here use Greensboro's TMY3 and the yearly load shape in EPRI's ckt7, with the rule of 0fb4a545, on a busy machine.

## Fewer ticks for a day

The controllers and grid are the real ones in every option. Batteries' counters are put forward, and so are the timers of taps.

| IEEE 34, 150 devices, 8 days | bus-hours out | kWh spilled | battery kWh | kvarh | tap moves | processor s |
|---|---|---|---|---|---|---|
| exact | 242 | 7,047 | 1,479 | 63,088 | 274 | 1,618 |
| each hour: blend 20 s, hold 40 s, count the last 20 | 229 | 7,012 | 1,407 | 65,716 | 296 | 30 |
| the same, with the taps' timers left alone | 210 | 7,093 | 1,490 | 67,642 | 270 | 33 |
| each hour: blend 10 s, hold 20 s | 240 | 7,094 | 1,312 | 66,335 | 322 | 19 |
| **a steady 60 times** | 179 | 6,988 | 1,630 | 67,870 | 244 | 40 |

| J1, 788 devices, one day in April | bus-hours out | kWh spilled | battery kWh | kvarh | tap moves | processor s |
|---|---|---|---|---|---|---|
| exact | 0 | 0 | 707 | 16,384 | 34 | 1,370 |
| each hour: blend 20 s, hold 40 s | 0 | 24 | 761 | 21,040 | 62 | 25 |
| the same, with the taps' timers left alone | 0.1 | 72 | 629 | 25,835 | 37 | 30 |
| each hour: blend 10 s, hold 20 s | 11.9 | 48 | 635 | 26,218 | 77 | 15 |
| each half hour: blend 20 s, hold 40 s | 18.9 | 0 | 721 | 18,484 | 46 | 60 |
| **a steady 60 times** | 0 | 0 | 729 | 19,131 | 45 | 29 |

I expected the steps to win, since they let the rule settle. They did on the IEEE 34, where the steady speed finds a quarter too few hours out of band. But each blend is a small shock, and on J1 that made up spills and breaches which the exact day does not have.
The steady speed was kept. It makes up nothing, has one setting, and at 1 it is the exact run, so the check needs no code of its own. With no boxes it is nearly exact: 497 against 497 bus-hours on the IEEE 34, and 20.2 against 20.3 on J1.

Runs that came after that choice, at a steady 60 times against exact:

| | hours out | battery kWh | kvarh | tap moves |
|---|---|---|---|---|
| J1, a day in July | 0, 0 | 666, 494 | 4,096, 3,428 | 99, 91 |
| IEEE 123, 8 days | 0, 0 | 6,495, 6,252 | 124,800, 122,920 | 34, 17 |
| ckt7, 2 days, at d37e2e0a | 19.4, 19.3 | 682, 671 | | 0, 0 |

So the aim of 10% is missed for J1's batteries. I think that the rule's slow letting go lasts 60 times too long, but have not traced it.

**Twice the speed of OpenDSS is missed.** For IEEE 1547 on ckt7, its static solves take 1.7 s by hours and 5.0 s by quarter hours, and are within 2% of the exact run. Ours take 13.5 s, since they are 14,400 ticks a day.
The rows with no boxes could take a higher speed: at 180 times, the IEEE 34 was still within 1% in hours and 3% in tap moves, and J1 within 14 and 22%.

Exact runs of representative days are `--speed 1`. In the same time they could run one day where the other runs 50, and even 16 days at random are off by 8 to 15%.

## Which days

All 365 days of the IEEE 34 were run at 180 times, with and without boxes. The table has the root mean square error of the year's sum, in %, over 40 draws of 300 days.

| 24 days | hours out | sun spilled | battery | tap moves |
|---|---|---|---|---|
| at random | 13.2 | 11.6 | 6.2 | 9.2 |
| Ward's groups by the hourly curves | 4.2 | 1.9 | 1.2 | 7.5 |
| by the day's sums, also over its hard hours | 4.7 | 0.8 | 2.8 | 3.7 |
| **by both** | 5.1 | 1.3 | 1.6 | 4.9 |
| by both, with weights fitted to the year's sums | 3.9 | 0.9 | 1.7 | 4.7 |

Fitted weights gain little, and with them no day of the calendar has a day that stands for it. 48 days gain a fifth or so. A group's middle day is smoother than most, so tap moves come out low.
On all 365 days of J1 with no boxes, which guided nothing here, 24 days gave 21% too few hours out of band, and 8 to 64 days 21 to 40% too few. Those hours are rare, and a group's middle day misses them. Drawing each group's day at random would remove that bias, and should be tried.

## The error beside each figure

My first estimate scaled the difference between neighboring days by how far each lies from its group's middle. It covered the true error in 42% of 64 cases, since it missed that smoothness. The whole difference from the two nearest days covers 86%, and twice that 98%. It is often several times too large.

A whole exact day would keep one core busy for longer than the whole study. So the check takes eight stretches of three hours from other days, and runs each at both speeds after the same nine hours. Hard hours are drawn more often, and weighed less, since most hours have nothing to count.
It cannot see an error that takes longer than three hours to build up. `benchmarks/year.py` runs whole days.

## Days side by side

Copies of a feeder are one scenario with several sources, so the grid, the radio and the controllers need no change. A tick of one day, with no audit:

| copies | IEEE 34: grid, µs | controllers | J1: grid | controllers |
|---|---|---|---|---|
| 1 | 357 | 703 | 633 | 1,012 |
| 4 | | | 692 | 939 |
| 8 | 48 | 138 | | |
| 24 | 49 | 167 | | |

So a batch has up to 2,400 devices and buses, and J1 runs alone.

## Sites

The highest voltages are a poor guide, because neighbors share one breach and the regulator gives back what is done near it. So the ranking is greedy, on the feeder's linear response with ideal regulators, and counts what a box adds to the inverter's own curve.
The logarithm of a breach's depth is what it lowers: a plain count gives the first box of several no credit, and the depth itself spends all on one hopeless bus. Those two were rejected on paper.
A regulator's box has no linear model, and the scenario makes members of all or none, so both plans are simply run.

| customer-hours out of band in a year, on four days that chose nothing | no boxes | chosen | at random | advised settings alone |
|---|---|---|---|---|
| J1 on IEEE 1547, 50 boxes on homes | 190 | 0, as with the first 10 | 206, the median of 3 | 0 |
| IEEE 34 as shipped, 20 boxes | 15,649 | 15,156 | 15,995, one draw | 102 |
