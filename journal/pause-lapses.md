# An acknowledged pause or reserve lapsed

Found by reading `control/orders`, and then aiming at it.

| how it showed | cause | fix |
|---|---|---|
| Both feeders were paused, and a section was switched from one to the other, as a crew would. 53 of its 58 devices commanded for up to 5 s, and most set curves. Under a reserve on both, 13 batteries discharged. The audit excuses that time | A controller dropped one zone's orders before it had fetched the other's | It keeps to the zone that it left until a member of the new one, with no doubt of its own, agrees with its digest. Leaving a pause for a zone with none then took up to 5 s from the switching, and 3 s on `fsk150` |
| A host came back on an old or empty disk, cut off from the others. After 25 s all 15 of its controllers commanded through the pause | "Nothing against it for 25 s" began with any frame, even one from the same disk | Only agreement from another host begins it, or from a controller that has had such |
| A device that was installed in a switched section, or beside a controller in doubt, knew of no pause | It was lent the nearest one's facts while still in its commissioned zone, and never its doubt | It gets both at its first measurement |
| A battery that lost its disk spent its reserve for as long as it heard nobody | Nothing outside the disk showed a reserve | Under a reserve its standby curve responds a tick later. A controller that finds that mark, and no reserve, does not discharge until it is borne out. That costs a write of the curve at each end of a reserve |

**Wrong guess.** At first any neighbor's frame of the new zone bore a moved controller out. Radios on the old side relay those frames, and are just as new to that zone: 51 of the 53 still commanded.

**Not built.** Keeping the charge after every start needs no mark, but would take the batteries from any zone that restarts in silence.

**Test.** `tests/orders/test_missed_orders.py`.
