# New hosts vouched to each other that there was no pause

**Found** by `test_a_handover_outlasts_a_lost_shared_disk_and_a_dead_host`, once, on busy cores: two devices held a standby curve for 0.9 s under a pause.

**Cause.** Added hosts whose sources were down were each other's quorum for orders. One then got its records from a peer that had fetched, some ticks before it got the pause.

**Fix.** An added host that lacks two sources or more, or its only one, does not answer another such, unless hosts were given up. One that is emptied after the handover still hears the rest; making every host wait for its sources could have stopped that for good.

Delaying the second fetch did not show the fault, on all hosts or on one. With the asking that a peer's news sets off also taken out, 5 of 5 runs failed without the fix, and none of 5 with it. Such a host still counts for one that was there before.

**Test.** `test_new_hosts_that_have_fetched_nothing_are_no_quorum_for_each_other`.

**Left open.** A tester found the case of one source, and that a drained host is in no round of questions. So a zone that lay wholly on one that died lost its pause until that was back, which [books](../decisions/order-books.md) have since mended. Having a marked device wait while its host lacks its sources mended one form of that, in one run. It was not kept: a host that is emptied later lacks them too, and might wait for good.
