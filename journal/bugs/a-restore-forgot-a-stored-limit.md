# A restore of all boxes forgot a stored limit

**Found by** a tester: `restore_keeps_stored_limit`. All boxes were restored from a backup that was older than a standing limit of 10%. The limit was given again and then resumed, but the roof stayed at 600 W, also after its release.

**Cause.** The restored record had no note of that `WMax`, so it passed for an installer's. The same held for the caps of a derating.

**Fix, for a derating.** Two caps that have shown since the box started, and are just what its derating asks for, are noted as the agent's. One that was seen to change is still the installer's.

**Open, for a limit.** The same rule was tried for `WMax` alone, and [it lifted an installer's export limit](a-limit-took-an-installers-cap-along.md). It was undone. The restore steps now say to have `WMax` reset.

**Tests.** `test_a_cap_that_a_restore_has_forgotten_is_known_again_once_its_change_is_repeated` in `tests/agent/test_lasting_limits.py`. Its case of a limit is an expected failure.
