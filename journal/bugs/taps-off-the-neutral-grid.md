# An import moved taps that do not lie whole steps from 1.0

**How it showed.** A test of the operator's tools held imports against plain OpenDSS. With five taps from 0.9 to 1.1 the top was 1.08, and a tap written as 1.04 among steps of 0.025 became 1.05. The errors were 0.018 and 0.010 pu, and the import's own check said 0.

**Cause.** Every position was 1 plus whole steps, and the check moved OpenDSS's taps to the same places.

**Fix.** Steps count from where the tap stands, and the last one ends at the limit. OpenDSS steps back from a limit by whole steps, so there a tap can still differ by part of one.
A test of the fixes wrote a tap outside its own range, which contradicts itself. It was first moved inside, with a warning, but then the voltages are not those of the file: 0.05 pu off for a tap of 1.15.
OpenDSS leaves such a tap until its control wants to step inward, and never returns to it. A regulator here can return to any of its positions, and a member would.
So a tap that OpenDSS leaves outside is refused. One that steps inside as the feeder is solved, or is locked, imports as written.

**Cost.** Another test showed that `replay` refuses an earlier record of such a feeder too, since it reads the files again. That stays: the earlier `replay` confirmed a tap that it had moved itself.

**Test.** `test_taps_need_not_lie_whole_steps_from_neutral`, and the two after it.
