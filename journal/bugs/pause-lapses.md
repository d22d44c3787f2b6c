# An acknowledged pause or reserve lapsed

Found by reading `control/orders`, and then aiming at it.

| how it showed | cause | fix |
|---|---|---|
| Both feeders were paused, and a section was switched from one to the other, as a crew would. 53 of its 58 devices commanded for up to 5 s, and most set curves. Under a reserve on both, 13 batteries discharged. The audit excuses that time | A controller dropped one zone's orders before it had fetched the other's | It keeps to the zone that it left until a member of the new one, with no doubt of its own, agrees with its digest. Leaving a pause for a zone with none then took up to 5 s from the switching, and 3 s on `fsk150` |
| A host came back on an old or empty disk, cut off from the others. After 25 s all 15 of its controllers commanded through the pause | "Nothing against it for 25 s" began with any frame, even one from the same disk | Only agreement from another host begins it, or from a controller that has had such |
| A device that was installed in a switched section, or beside a controller in doubt, knew of no pause | It was lent the nearest one's facts while still in its commissioned zone, and never its doubt | It gets both at its first measurement |
| A battery that lost its disk spent its reserve for as long as it heard nobody | Nothing outside the disk showed a reserve | Under a reserve its standby curve responds a tick later. A controller that finds that mark, and no reserve, does not discharge until it is borne out. That costs a write of the curve at each end of a reserve |
| A grid process and a host went back to one old disk. That host's controllers commanded through the pause for up to 7 s. The drill `season-under-orders` found it | The simulated inverters got their old curves back, so the sign of the pause was gone | A grid process whose data is over a second behind forgets its curves, as on an empty disk |
| A reserve came just after a start, and the disk was lost seconds later. Batteries that the answer had named then gave up to 10 kW. The drill `season` found it | A curve only ever took a set-point's place. With real meters a start has no safe set-point for seconds, and one that ramps at its limit was never interrupted | Under an order the curve is sent without a set-point too, and a reserve's mark interrupts the ramp |
| Three hosts of five had a pause. After a power cut one had lost its disk, and a device there commanded for 0.3 s. `season-three-disks` found it, with seed 9411 | The two hosts that had missed the pause bore its controller out at once | In the first 5 s it takes all other hosts but one, so one of them has the order. After that any two still do, or a dead host would idle its neighbors |
| An agent on an old disk gave up to 0.9 kW for 5 s under a reserve. The drill `agents-orders` found it | An agent's curve bears no mark, and its record noted only a pause | The record, which its neighbors hold, notes how high the reserve is. The box keeps that much until it is borne out |

**Wrong guess.** At first any neighbor's frame of the new zone bore a moved controller out. Radios on the old side relay those frames, and are just as new to that zone: 51 of the 53 still commanded.

**Not built.** Keeping the charge after every start needs no mark, but would take the batteries from any zone that restarts in silence.

**Still open.** A disk that is lost before the inverter has taken the sign. A controller sends that only once it has its record, and a pause's only after its ramp, for which `pause` waits.
Taking the curve off first let `pause` return in mid-ramp: hosts that died just then left their commands for 2 s, in 5 runs of 5.

**Tests.** `tests/orders/test_missed_orders.py` and `tests/cluster/test_standby.py`.

## Catching up

After a host's disk was lost, one of its 1,911 controllers still lacked an order 110 s later. On `fsk150` a question is heard 8 times in 10 from under 200 m, and 5 in 10 from over 1 km,
and its answer no better. The rest between questions doubled with each failure, up to 80 s. A radio that differs from all that it hears now asks 30 times, a second apart, before it backs off.
Where many lack a fact they agree with each other, so they back off as before.

`noon:2280` on six hosts, with five reserves for each zone and one host wiped; seconds until a controller has all five, over 1,520 controllers in four seeds of an idle and of a busy zone:

| rest of a lone asker | `fsk150`: 99% | slowest | no channel: slowest |
|---|---|---|---|
| doubling, seeds 1 to 4 | 12.4, 18.2 | 121.7, 42.5 | 22.7, 25.1 |
| 2.5 s | 11.3, 14.5 | 27.5, 38.0 | 13.4, 17.6 |
| 1.2 s | 9.2, 9.5 | 21.8, 17.3 | 11.0, 13.1 |
| **1 s**, fresh seeds 11 to 14 | 9.6, 8.9 | 21.5, 20.6 | 10.7, 11.0 |

In the first three, the transmissions of the 40 s after the wipe differ by under 0.1%.

A later attempt to bring five missed orders within 3 s by radio alone changed nothing. A signature takes 64 of a letter's 90 bytes, so no letter holds two orders. `noon:60` with one host of five away, over 20 seeds; one order takes 2.1 s at most:

| change | slowest controller: mean | worst | letters |
|---|---|---|---|
| none | 4.1 s | 6.9 s | 269 |
| a letter in each tick | 3.9 | 8.4 | 268 |
| half the patience before a question | 3.9 | 7.5 | 268 |
| news does not put off a lone asker's question | 4.0 | 6.9 | 270 |
| an answer that another has given is given all the same | 3.9 | 6.9 | 286 |
| all four | 3.2 | 6.6 | 280 |

The tail is lost answers, each of which costs a new question. Only repeating answers blindly would cut it, at a cost in airtime on every channel.

## A false alarm under a reserve

A reserve in a sag, with real meters, gave "not at limit". The command of -1.2 kW that seemed the cause only brakes a slow inverter: the output went to -0.0016 kW.
The audit wanted exactly 0 of a battery with nothing left to give. Under an ordered reserve it now allows promise 2's 0.02 of ratio there too.
