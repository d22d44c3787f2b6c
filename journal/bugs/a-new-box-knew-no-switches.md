# A new box commanded under the pause of the feeder that it was switched onto

**Found by** a tester, as a lead. `office/test_briefed_switches.py` showed it on real boxes.

**Cause.** `install` handed on orders and revocations, and left switch states to the radio. A box with no neighbor yet took itself to be in the zone of its tables.

**Fix.** `install` asks the zone's boxes for their switch states, and gives the new box the latest of each. If those put it in another zone, it gets that zone's orders too, before it may start.

| how the box takes a state | verdict |
|---|---|
| As from `fairvolt switch`, under a new version | It would outrank a later, true state that only a silent box has |
| At first hand, under the version held | A stolen box's false state would outlast its revocation |
| **As hearsay from the box that holds it** | Taken |

A box that has heard no neighbor refused every switch state, since it could not know who is revoked. No list can revoke `operator-key`, so it now takes them from that.
Boxes of 0.4.0 cannot be asked, and tell theirs by radio as before.
