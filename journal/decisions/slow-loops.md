# What breaks a promise with real meters, by cause

**Problem.** With real meters about 3% of `brief` seeds, 6% of `hardware` and 10% of advised `feeders` break a promise. We sorted the broken runs of fdd8c023 by cause, and plotted about 100 with the controllers' own strains, needs and caps.

| seeds, with no overloads or big zones | broken | opposed branches | reversals | clouds | others |
|---|---|---|---|---|---|
| 1,400 `brief` from 8400600 | 30 | 18 | 4 | 4 | 4 |
| 700 `hardware` from 8410300 | 45 | 21 | 12 | 6 | 6 |

So a tenth of the seeds give over half of the breaches. Of 800 with opposed branches, 73 broke, and 40 of those were unfair. By the state of the group at that tick, roughly:

| cause | seeds | can a controller mend it? |
|---|---|---|
| A side has 0.007 pu of room or more, and the split closes by only half of that in a round | 14 | Slowly. Each side would have to know how much of its voltage is the other's push. |
| A guardian covers a ward that is only cut off | 9 | Not without leaving dead wards out. |
| The needs come from beyond a one-way cut | 7 | No frame tells it so. |
| One ratio holds both buses with almost nothing to spare | 10 | No. |

Most of those that broke voltage had one of two causes. In one, the low side is spent, the trade is at its limit, and the linear program finds 0.005 pu more. The other is the first loop below.

## Two loops that were mended

**Droop and the plan took turns.** A bus reaches its limit, its slow droop overshoots, and the plan takes that room for slack and lets go. A conflict keeps no guard, so the bus was out again every 15 s, to the end of the run.
Now a lane that has drooped twice within 30 s releases nothing of its need at the limit for five responses. Holding after a first droop too broke two tests of slides, whose zones must close their splits within 30 s.

**A reset took all help away.** A bus that is just high resets the low side, and the ratio fell from 0.7 to 0 until the low buses had answered. Own taps had answered that 0.7, so these fell to 0.93 pu and reset the high side.
Now the lane that resets leaves standing what its own bus can bear. Seed 7720138 rings for 12 s, not 35: its longest spell fell from 30.4 to 11.5 s, and its bus-seconds from 422 to 182.
In a slide, or with a slow poll, what a bus can bear is outdated, and doing this there broke six tests. It also broke one test without taps and one beside members, so it applies beside own taps only.

The detector of [rings](../bugs/lasting-ring.md) stays. Seed 7720138 no longer needs it, and 150 seeds with a low swing break 32 either way, but 7720015 has 708 bus-seconds without it and 246 with it.

On [fresh seeds](../../docs/results.md#generated-scenarios-with-real-meters) the two mends change little but the conflicts that break voltage, 3 of 400 for 8. Of 1,550 runs, 6 were mended and one newly broke, with others' changes in between.
Of 70 `as-built` seeds from 8570000 without large feeders, eight of them hours long, the same 23 break with these mends and without.

## Each trial

[The patch](slow-loops.patch) applies to 44932534, and has each trial behind its letter, as in `X=H=5,K=1`. These seeds guided the work. The first two trials are the two mends, before they were narrowed.
"Conflicts" are 400 `brief` seeds from 8442000 with opposed branches and no large zones, of which 36 broke, 13 by voltage. "Feeders" are 300 advised ones from 8420000, of which 25 broke, 5 by voltage.

| trial | alone, of those 36 | on whole sets: broken, and by voltage |
|---|---|---|
| H: keep droop's room | mends 9 | |
| K: a reset leaves what can be borne | | with H: conflicts 31 and 6; feeders 24 and 3 |
| D: droop stops for what is on its way | mends 8 | with H, K, S and T: feeders 29 and 8. Alone it breaks 4 of those 7 new ones, since it comes late. |
| R: a longer memory for droop that rings | mends none | |
| M: margins go by the push that has shown | mends 8 | with H and K: conflicts 34 and 10. The margin's lead is a feedback, but it is also what makes a small zone quick. |
| M, bounded to a lead of 0.005 pu | | It took seed 8401045 from 1.088 to 1.060 pu, and did not pass the tests. |
| F: no far end in a conflict | mends 3 | It breaks 3 others. |
| C: slow lanes set caps | mends 11 to 14 | with H and K, and 0.002 pu kept: conflicts 27 and 7; once they also lower them, 29 and 11 |
| P: needs count from the reflex | | with D, H, K and S: conflicts 34 and 6; 400 small `hardware` seeds 33 for 26, with a quarter more spill |
| S: at a start, claim the present at the guard | | It breaks 5 of 18 marginal seeds, where the radio is slow. |
| T: sample drifts every 3 s | | It mends 1 of 16 broken clouds, and breaks 3 feeders. |
| G: the estimate of progress has a ramp limit | | It mends none of the feeders. |
| N: enter the reserve gently | | It mends 1 of 10 broken seeds, most of them patchy clouds. |

**Wrong guesses.** Nearly any change mends a quarter of the broken seeds and breaks as many others, so only whole sets tell. Six remedies that had each looked good gave 38 for 36 together.
An [earlier trial](harm-on-hardware.md) of caps for slow lanes cannot have lowered one, since a renewal every 4 s restarts a round that takes 5 s. We expected much from mending that, and it broke more by voltage than it mended by fairness.

**Not tried.** In a conflict a device that was silent for 2 s counts as excused for 12 s, since it is never "back" among unequal ratios. Three such lapses among 700 devices make a run "too often silent". About a tenth of all broken runs have that breach, some from cuts.
Restorations were left alone. Most break because a silent device near the source [may not push](../bugs/lone-batteries-hold-back.md) past 1.0 pu.

## Three tests that passed by their draws

When changes began to send less mail, the radio drew otherwise and three tests failed. Each does so at fdd8c023 too, with other draws, so they are now pinned as open.
The zone of `test_many_raises.py` is briefly unfair in 4 of 20 draws at fdd8c023, and 5 now. Seed 9500104, which was already open, is also out too often in 1 of 10, then and now.

Seed 311830 breaks voltage in 5 of 24 draws, then and now. Its guardians cover a retired ward late. When they took the ward's own word for its retirement, 6 draws broke.
In the one of those that we plotted, the low bus resets a high side whose needs are still rising. When a rising need counted as real, 3 draws broke. That is too few to tell, and it has not been through a campaign.

These were counted again on fresh draws at a22c37db. A draw replaces the scenario's seed, and so its noise and radio.

| | draws | at fdd8c023 | at a22c37db |
|---|---|---|---|
| 311830 has a conflict | 30 | 4 | 5 |
| 9500104 is out too often | 20 | 3 | 2 |
| 442071 is unfair with relief | 10 | 10 | 10 |
| 9720206 curtails needlessly | 24 | 9 | the same 9 |
| 9500189 is not at its limit | 12 | 4 | the same 4 |

So undoing that change would bring back the lucky draws, and mend nothing. The last two had been thought mended, since their own draws pass.
