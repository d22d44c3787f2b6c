# A restore of all boxes forgot a stored limit

**Found by** a tester: `restore_keeps_stored_limit`. All boxes were restored from a backup that was older than a standing limit of 10%. The limit was given again and then resumed, but the roof stayed at 600 W, also after its release.

**Cause.** The restored record had no note of that `WMax`, so it passed for an installer's. The same held for the caps of a derating.

**Fix.** A cap that has shown since the box started, and is just what the rating or the standing limit in force asks for, is noted as the agent's. One that was seen to change is still the installer's.

**Left.** If the change is not repeated, nothing tells the cap from an installer's. And an installer's cap that was there at the start, and equals a later standing limit, ends with that limit.

**Tests.** `test_a_cap_that_a_restore_has_forgotten_is_known_again_once_its_change_is_repeated` and the next, in `tests/agent/test_lasting_limits.py`.
