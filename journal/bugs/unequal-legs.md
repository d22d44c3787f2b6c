# Unequal legs, and devices that enroll later

**How it showed.** On the IEEE 8500 with unequal legs and a thin fleet, customers stayed out for 19 to 61 s with capacity to spare, and some were pushed out.

**Cause.** A device across two legs reads their mean, but is listed at one of them. Commissioning took that leg for metered, and gave a margin only for the other. One home read 0.983 pu with its leg at 0.947.
I had expected the assumed load to be the cause.

**Fix.** A bus counts as metered only if its device reads what it has. `test_a_device_across_two_legs_minds_the_one_with_more_load` fails without that when the load is on the first leg.
In the same place, a device that was not enrolled at commissioning had no buses in its care. It now has those that will be nearest to it (seed 400372 in `test_causes.py`).

| fleet's seed | longest spell in the cloud, s | at noon |
|---|---|---|
| 7 | 20.4 to 5.6 | 18.7 to 6.1 |
| 8 | 61 to 11.9 | 27.5 to 5.9 |

None of the four does harm now.

**Still open.** Three of them break fairness, since the legs leave so little room that buses claim the present, and one still breaks voltage. A margin infers the load from the device's own voltage, which taps and another branch's sun also move; that is the likely cause. A retired device's buses still go unseen unless it is somebody's ward.

**Tried since.** With seed 8, the high bus's guard drags a low bus out while that counts on its taps, and the zone splits.
Letting each side aim for no more than half of its section's room kept every promise at both noons. But both clouds stayed unfair, and seed 7's spell grew to 15 s, so it was not taken.
These zones take 9 s to cross, too long for an [appointment](../decisions/appointments.md).
