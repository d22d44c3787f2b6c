# Zone time

**Problem.** A schedule needs shared instants, and a host's clock may be an hour off or step.

| option | verdict |
|---|---|
| The measurement's tick as the clock | Exact and free, but no real inverter has a fleet-wide tick. Not used as a clock. |
| Frames carry their age | Needs a radio that stamps its own queueing. The radio model promises no such thing. |
| Two-way offsets, as in NTP | Unbiased, but averaging them takes D² rounds again, or a tree, which needs a root. |
| Follow any neighbor that is ahead | Chosen. It is a max, like everything else. |

The max lags by each hop's least delay. A frame is at least a tick old, so that much is added back, and on the reference radio the
lag vanishes. With a fixed 400 ms it is 0.3 s a hop from the host that is ahead. Striping puts that host's controllers within a hop
or two of everyone when there are few hosts, and clocks that start right never adopt at all.

That lag made a zone with 300 hosts unfair during a ramp. So commissioning now gives the radio's least delay, and a controller adds it when it
makes a jump longer than that (`test_clocks.py`). Added at every small step, it would run the clocks away on a radio that is quicker than
commissioned. The usual delay would overshoot on every quick frame.

**What failed.** At first a step of the host's clock counted as time passed. A step forward then looked like an hour's silence, a
third of the zone fell back at once, and the group was unfair (campaign seed 217). A step and a freeze look alike to the clock, but
only a freeze leaves a gap in the sequence of the controller's own measurements. Steps are now ignored and gaps believed. Forty
cases of ±1 h, at start, step, restart, pause and heal, then did not differ from the same outage with a right clock.
