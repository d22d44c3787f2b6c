# A small island falls back too often

**How it showed.** After a cut, devices were excused for silence in 0.124% of their ticks, where 0.1% is allowed (seed 400194).

**Cause.** Beacons are chosen for the whole mesh, and an island may have none. Its devices then live on asking after 1.3 s, which leaves time for one question and one answer.

**Fix.** A radio that is asked twice in 10 s, and has lately heard few echoes, speaks twice a second for a minute while its zone acts. Test: `test_causes.py`.
