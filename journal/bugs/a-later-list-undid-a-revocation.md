# A later list undid a revocation

**Found by** the outside check of 0a5b6a60: `clients/revocation-undone` and `clients/revocation-undone-by-ctrl-c`.

**How it showed.** A copy of the folder revoked a token while the machines that knew of an earlier revocation were down, or before they knew of it. Its list spread, and the token or host that was revoked first was let in everywhere, for good.

**Cause.** A machine kept only the list with the later version. Only the operator's command merged, with the machines that answered, if it ran to its end.

**Options,** judged by reading, since only the last was built.
- A machine refuses a list that does not cover its own. Then the second revocation never reaches it.
- The command signs nothing until all but two machines answer. Three boxes that are off would then block every revocation, and two commands can still cross.
- One signed fact for each revocation. That is 140 facts of 89 bytes in place of one of 1,209, and stored lists cannot be split without the operator's key.
- **A machine keeps each list that the later ones do not cover, and voids what any voids.** Usually that is one list, as before.

**Fix.** The others are `Credential.rivals`. They are saved with the credential, sent as introductions of their own, and spread as facts under subjects of their own. The next `revoke` or rotation reads them and signs one list that covers them.

**The same mistake in a rotation.** One that hears only machines which missed a revocation hands the revoked machine a key that no list voids. It now rotates nothing if the silent are three or more and at least half.
That is exact up to six machines. To demand all but two of a larger fleet would end rotations among boxes, of which some are always off, so that case stays open.

**Cost.** A stored credential may hold several lists, which 0a5b6a60 cannot read; one with a single list is unchanged. A rival's fact stays in the controllers' stores. A rotation needs more answers.

**Tests.** `tests/keys/test_revocations_grow.py`, and `test_lists_that_were_made_unaware_of_each_other_reach_every_machine` on real hosts.
