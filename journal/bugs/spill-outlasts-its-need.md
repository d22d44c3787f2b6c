# A spill outlasts its need

**How it showed.** An island went on curtailing 20% for a bus beyond the cut (seed 311988), and a zone of 500 went on for 33 s after a relief. A zone of 400 ended its spill in time, but unfairly.

**Cause.** Only the lane that had asked for a spill could take it back, and its reset had to cross the zone. The plan alone takes over 30 s there.

**Fix.** A spill has a *lease*, a mark that any bus which would be out without it renews every 4 s. When it ends, every lane resets the high side by itself, at the same tick of zone time. No news has to travel, so that is fair too.
It took the frame's last two bytes, and adds about 0.8% of the naive rate while a zone spills. Tests: `test_spills.py`.

Three things had to follow:
- A lane whose swing had been belied distrusted it for 10 minutes, and so renewed for ever when dead hosts had been the cause (455063). A relief now ends the distrust.
- Slow inverters get a shorter lease.
- An inverter that is polled far more slowly than commissioned made the reserve hunt, with a period of a minute. `test_real_inverters.py` had passed by the luck of the phase. Such a lane now waits for its reading before it lets go again.

**Wrong guesses.** By the whole of the reserve's swing, a spill seems needed that is not, since batteries give part of it; it counts 85%. With slow inverters the zone's own answer passed for a relief, and it rang every 13 s. Beside regulators another phase's did.

## When hosts return to a very wide zone

A zone of 700 spilled 72% for 34 s after its dead host had come back (455019). Its lease is 33 s, and the lane that had asked for the spill could not take it back: it had tried 20 s before, and only a shock earned another try.
The return of a ward that seemed dead now earns one too. Test: `test_causes.py`.
In 30 fresh zones of 80 to 500, near or in their reserve, whose host died and came back, fairness broke in 4, not 7, and they curtailed 246 kWh, not 255. Harm stayed at 1 and voltage at 7 (`test_wards.py` pins one).

**Tried and dropped.** To count any fall of voltage that the swing cannot explain mended it too, but with the swing underrated the zone's own spill passed for one. Two of 14 such relieved zones then rang and became unfair, and one became fair.
A shorter lease was not tried: a renewal that came late would end a spill that is needed.

## With an overrated swing

A deep spill took over 10 s to come. Droop held the buses at the edge by turns, so no lane stayed out for long enough to ask for more. A lane whose droop goes on spilling now claims half of that.
In 80 single zones that needed 15 to 90% spilled and were then relieved, with true and wrong swings and with real meters, all this took voltage from 18 to 7, harm from 7 to 3 and fairness from 6 to 4. They curtailed 483 kWh, not 469:
with the swing doubled the spill now overshoots. The harm that is left is all with the swing doubled.
