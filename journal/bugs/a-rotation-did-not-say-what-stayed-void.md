# A copy's rotation shut out a replacement, and kept a void token

**Found by** a tester. From a copy of the folder, it shut out a reissued host that was restarting, and said that every machine had a new key. A token that was revoked and written again stayed void too.

**Cause.** `reissue` and `token` left no trace outside their folder, so the copy took both for revoked.

**Fix.** The signed list now has the reissues too, of machines and of `token` and `read-token`, and both commands spread it. Any copy then knows that the silent host counts, and writes the token again.
The first fix only named what stayed void. To list every such machine as behind was rejected: a backup would renew it, though it may really be stolen.

**Left open.** A reissue by 0a5b6a60 enters the list only at a rotation from its own folder, or one that the machine answers.

**Cost.** 8 bytes of the list for each reissue, which give way when `revoke` needs their room.

**Tests.** `test_a_copy_that_rotates_spares_a_silent_replacement_and_says_that_it_is_not_done` and `test_a_copy_gets_the_token_that_has_replaced_a_revoked_one`.
