# A paused box said that it had no curve

`benchmarks/office_drill.py`, seed 4: for 37 s a paused box's `status` said "no standby curve", while that curve drew 2.5 kvar. One of its two neighbors was down, and a box notes a write in its record before it makes it.
The pause's own answer was true, since it named the box under `may_hold_curve`. But `status` went by what the box wanted, and now goes by what its inverter last showed.

**Left open.** The commands end before the curve comes off, so the vars return meanwhile.
