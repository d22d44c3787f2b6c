# An import moved taps that do not lie whole steps from 1.0

**How it showed.** A tester of the operator's tools held imports against plain OpenDSS. With five taps from 0.9 to 1.1 the top was 1.08, and a tap written as 1.04 among steps of 0.025 became 1.05. The errors were 0.018 and 0.010 pu, and the import's own check said 0.

**Cause.** Every position was 1 plus whole steps, and the check moved OpenDSS's taps to the same places.

**Fix.** Steps count from where the tap stands, and the last one ends at the limit. OpenDSS steps back from a limit by whole steps, so there a tap can still differ by part of one.
A tap that is written outside its own range contradicts itself. It is moved inside, as OpenDSS does at its first step, and now with a warning.

**Test.** `test_taps_need_not_lie_whole_steps_from_neutral`.
