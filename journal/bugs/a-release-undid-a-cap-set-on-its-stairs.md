# A release undid a cap that was set on its stairs

**Found by** the tester of the fresh fixes, on real agents. It was never released.

**How it showed.** An installer set `WMax` to 4 kW while a release was raising it by stairs. The release exited with 0 and left 6 kW.

**Cause.** The value to put back was worked out before the stairs, which take as long as the ramp. A stair was also written after its note, which may take seconds, with no new look.

**Fix.** `WMax` is read again after each note and after the last stair, and another client's value stays.

**Test.** `test_a_cap_that_its_installer_sets_on_the_stairs_of_a_release_stays` in `tests/agent/test_lasting_limits.py`.
