# A rotation did not say what it left void

**Found by** a tester. From a copy of the folder, it shut out a reissued host that was restarting, and said that every machine had a new key. A token that was revoked and written again stayed void too.

**Cause.** `reissue` and `token` leave no trace outside their folder, so the copy took both for revoked.

**Fix.** It names each, with the command that lets it in. The shutting out stays open: to list such a machine as having missed the rotation would let a backup renew it, though it may really be stolen.

**Test.** `test_a_copy_that_rotates_names_what_it_leaves_void_and_spares_a_silent_replacement`.
