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

**At that speed, twice the speed of OpenDSS was missed.** For IEEE 1547 on ckt7, its static solves take 1.7 s by hours and 5.0 s by quarter hours, and are within 2% of the exact run. Ours take 13.5 s, since they are 14,400 ticks a day.

Exact runs of representative days are `--speed 1`. In the same time they could run one day where the other runs 50, and even 16 days at random are off by 8 to 15%.

## With no boxes, quasi-static after all

With no controller to wait for, a tick can stand for 90 s. The inverters' own curves then get a response of eight ticks, and the taps get their time after every tick. It is the same grid, so nothing is written twice.

| 8 days | speed | hours out | losses, kWh | tap moves | processor s |
|---|---|---|---|---|---|
| IEEE 34 on IEEE 1547 | 60 | 260 | 9,572 | 375 | 7.1 |
| | **900** | 261 | 9,563 | 374 | 0.7 |
| | 3,600 | 263 | 9,513 | 360 | 0.2 |
| J1 on IEEE 1547 | 60 | 39 | 20,851 | 360 | 49 |
| | **900** | 40 | 20,823 | 330 | 5.0 |
| | 3,600 | 37 | 20,674 | 316 | 2.8 |
| J1 with no control | 60 | 1,004 | 20,107 | 710 | 40 |
| | **900** | 848 | 20,085 | 684 | 4.0 |
| | 3,600 | 1,078 | 19,941 | 644 | 1.7 |

The last case depends on where the taps happen to rest. The gain went into days: those rows now run all 365. The manual has two feeders that guided nothing, beside OpenDSS.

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
On all 365 days of J1 with no boxes, which guided nothing here, 24 days gave 21% too few hours out of band, and 8 to 64 days 21 to 40% too few. Those hours are rare, and a group's middle day misses them. 
Once the rows with no boxes had all their days, that bias would have flattered the boxes. So their figures now help to group the days. This is the root mean square error in %, for 16 to 32 days:

| grouped by the weather, and by | J1 on IEEE 1547: hours out | IEEE 34 with boxes: hours out | sun lost | batteries |
|---|---|---|---|---|
| nothing else | 21.3 | 1.4 | 2.5 | 2.0 |
| **the hours out with no boxes** | 3.9 | 2.3 | 4.1 | 1.4 |
| the same with twice the weight | 1.7 | 5.5 | 11.2 | 2.8 |
| every figure with no boxes | not run | 1.3 | 7.6 | 2.2 |

The first column stands for a thin fleet, whose hard days are those with no boxes. I had hoped that one row's figures would also find another's rare days. They do not: grouped by J1's figures with no control, its hours under IEEE 1547 were still 16% low.

## The error beside each figure

My first estimate scaled the difference between neighboring days by how far each lies from its group's middle. It covered the true error in 42% of 64 cases, since it missed that smoothness. The whole difference from the two nearest days covers 86%, and twice that 98%. It is often several times too large.

A whole exact day would keep one core busy for longer than the whole study. So the check takes eight stretches of three hours from other days, and runs each at both speeds after the same nine hours. Hard hours are drawn more often, and weighed less, since most hours have nothing to count.
It cannot see an error that takes longer than three hours to build up. `benchmarks/year.py` runs whole days.

## The speed is no longer taken on trust

Outside testing found the sun lost halved. It can be worse: on four days of the IEEE 34 with a fuller load, 60 times gave 323 kWh for 67, and under half of the hours out of band. [The manual](../../docs/year.md#measured) has that table. The sun lost grows about in step with the speed, as it would if each short spill lasted that much too long. The tap moves are furthest off at 6 times.

| option | outcome |
|---|---|
| A lower fixed speed | Even 6 times is 20% off in sun and 33% in tap moves, at eight times the cost. |
| Stop when two speeds agree | 60 and 20 agree on 4.7 and 5.0 hours, where the truth is 10.8. |
| Slow down only while a bus is out or a roof spills | Not built. It could not mend the tap moves or the batteries. |
| More days until the printed error is 10% | Not built. The true error of 24 days is 1 to 5% in the tables above, and its estimate is several times that, so it would run whole exact years for nothing. |
| **Check slower speeds on the exact hours, and run the days at the first that agrees** | Kept. On that feeder it rejects 60, 20 and 6, as the four days do. The price is up to 50 times the work. |

That is one feeder. Its whole exact year was not run, and nor was any larger feeder. `sites` still runs at 60 times, since it only compares plans.

Earlier, and before a year had one sheet of settings, J1's year took 525 s on 8 cores at 60 times, and two days of two other feeders differed from exact ones by:

| | hours out of band | sun lost | batteries | losses | tap moves | processor s |
|---|---|---|---|---|---|---|
| EPRI ckt7, `fairvolt` | +1% | none in either | -12% | 0% | 0% | 40 |
| `ieee1547` | 0% | none in either | | 0% | 0% | 1.4 |
| the same by OpenDSS's InvControl, by quarter hours | 0% | none in either | | | 0% | 4.9 |
| IEEE 8500, `fairvolt` | +7% | -37% | +1% | -3% | +27% | 73 |
| `ieee1547` | 0% | none in either | | 0% | -8% | 2.3 |
| the same by OpenDSS | -10% | none in either | | | -20% | 24 |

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

### Why the ranking can lose to chance on ckt7

One import of ckt7 had the chosen sites lose to random ones. Three more imports, with 50 boxes on homes and the real controllers, on days that chose nothing:

| import | no boxes | chosen | at random |
|---|---|---|---|
| 450 PV systems and 110 batteries, the feeder's own load | 2,749 | 2,057 | 2,698, one draw |
| 350 and 88, the load of shape 25607 | 8,853 | 7,665 | 8,136 and 9,182 |
| the same with seed 911, by the command itself | 8,752 | 9,130; 8,323 with the first 25 | 8,791, the median of 3 |

The first two rows count only the days that have a breach with no boxes, and their ranking looked at days that ran 900 times as fast.

**A wrong guess: batteries.** The ranking lets a battery last four hours. On ckt7 a spell lasts 13, and the zone empties its batteries in the first. Ranking with 12 hours gave 7,544 in place of 7,665, and with no real power at all 7,545; on the other import 2,059 in place of 2,057. That is too little to change it for.

**Nor is it the logarithm.** In the linear model, three saturating measures of harm left 4,536 to 4,692 bus-hours, and the logarithm 4,536.

**What the trace shows.** With seed 911 every box injects all of its vars for most of a heavy day. Some customers who were at 0.95 to 0.96 pu then fall by up to 0.01 pu, and leave the band: 41 bus-hours on the worst day, beside 257 that were gained. The ranking holds only buses that are out with no boxes, so it cannot see that cost.

**The mend.** The ranking now also holds the buses within 0.015 pu of the edge, at the moments when that side has a breach. With seed 911 the linear model then shows the loss too: the old list leaves 22,554 bus-hours against 22,331 with no boxes, and the new one 18,368.

| real controllers, on the judged days that have a breach | no boxes | old list | new list | at random |
|---|---|---|---|---|
| seed 911, shape 25607 | 8,752 | 9,586 | 8,144 | 8,357 |
| seed 911, shape 25607_C | 12,731 | 11,153 | 11,194 | 11,887 |
| seed 2718, shape 25609_C, which guided nothing | 3,314 | not run | 1,838 | 2,515, 2,889 and 3,015 |

A saturating harm in place of the logarithm gave 11,263 in the second row. `test_a_box_that_would_push_others_out_loses_to_a_weaker_one` shows the mend. The manual's earlier table, with the old ranking and settings, was:

| | no boxes | chosen | at random, the median of 3 | the best settings with no boxes |
|---|---|---|---|---|
| IEEE 8500, with 21 on regulators and capacitors | 875,214 | 2,001 | 902,798 | 161 |
| EPRI ckt7, `--homes-only` | 6,148 | 5,668 | 5,377 | 3,730 |
| another import of ckt7 | 8,752 | 9,130 | 8,791 | 7,854 |

## Days are added until unseen ones agree

The printed error is several times too large, so it cannot say when to stop, and a group's middle day is biased. So one unseen day of each group is drawn by chance, and stands for the rest of it.
If that moves no figure by 10%, with the draws' own scatter counted, the study ends. Either way those days join the sample.

| sun is lost on this share of the days, whatever their weather | of 40 years, over 10% off with 24 days | with days added | median days |
|---|---|---|---|
| all | 0 | 0 | 48 |
| 30% | 34 | 0 | 349 |
| 10% | 36 | 0 | 358 |
| 3% | 39 | 8 | 361 |

Those figures came from a table. With the real controllers on `noon:24`, against all 365 days at the same speed of 300, the batteries' kWh were 4.9% low with 24 days, and 1.8 to 5.3% low in ten draws, which all stopped at 48.
So it costs twice the days at least. What happens on none of the first 48 days is still missed. The unseen days run at the speed that the exact hours have passed, and no exact year was run.
