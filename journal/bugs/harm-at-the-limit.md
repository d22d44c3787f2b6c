# Harm at the limit

**How it showed.** On EPRI ckt7 at full load, all three zones are short of capacity, and a customer falls from 0.951 to 0.938 pu. With another fleet, one falls from 0.950 to 0.928.

**Cause.** It is one phase of a three-phase service at 208 V. A battery of 15 kW on the next phase of that service pulls it down by 0.030 pu through the shared neutral. Its own zone, at its limit, adds 0.011, and all other devices 0.005.
I had guessed a margin that was too small, but its own zone has nothing left to give.

**No design keeps both promises as written.** A customer at 0.90 pu on each phase makes all three zones short of capacity. Promise 2 then fixes every device's output to within 0.02 of ratio, and that output breaks promise 6.
`test_at_its_limit_the_battery_does_harm` shows it with one battery.

**Fix.** Commissioning finds each device that pulls a phase of its own service down by more than the fleet lifts it. That device works out the customer's voltage from its own, and holds back just enough to keep it
within 0.006 pu of the band, or within 0.007 pu of where no control would leave it.

The audit counts it as at its limit only while control leaves that customer 0.005 pu lower than none would, and the customer is out of band, or would be under the worst sun.
That last allowance is needed because a battery cannot see a roof that lifts one phase: without it, seed 7 was "not at limit". A customer who is out of band anyway counts too, since no meter tells 0.949 from 0.951 pu there,
and the promise on conflicts gives the same weight to a bus that is already out.

| ckt7, 10 fleets that guided nothing, in 4 heavy weathers | before | after |
|---|---|---|
| runs that do harm | 3 | 0 |
| other breaches | 0 | 0 |

**Cost.** In the case above, 4 of 470 devices give 1 to 23% less. Bus-seconds out of band rose by 2% in the worst of the 40 runs.

**What failed.** The same hold on the high side. There the zones' ratios differ widely, so a device misjudges the help that the customer gets. Of six fleets at a high noon, one was newly harmed and late, and three newly unfair.
Holding only for phases with no device of their own changed little there, and brought harm back on the low side.

**What a review found,** on the street of the tests.

| showed | cause | fix |
|---|---|---|
| A battery at a tenth of its limit passed. | Any harm at all excused, and so did a sun that could only help. | The harm must be 0.005 pu, and only the worst sun counts. |
| The default rule was "not at limit" at the tick of a fall in load. | The excuse ended before any device could act. | It ends as other excuses do. |
| The same in a slow fall. | The device overrated its own rise by 7%, since a kW is less current at a higher voltage. | It scales that by its voltage. |
| The same for a roof beside the battery, and on ckt7 in a silence. | The roof took the battery to pull as it did. | Only those that pull half as much as the strongest hold back. |

**Still open,** each as an expected failure.
- The high side.
- The device counts on the other zones to act as its own does. If one that would lift the customer rests, the harm remains.

The excuse for the worst sun and for a customer who is out anyway was [narrowed later](next-phase-excuses-too-much.md).

**Tests.** `tests/control/test_next_phase.py`, and `test_a_zone_at_its_limit_pushes_no_customer_of_another_phase_out`.
