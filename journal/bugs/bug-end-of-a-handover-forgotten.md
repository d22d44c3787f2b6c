# A cluster forgot that its handover was over

**Found** by a tester. Hosts 0 and 1 were exchanged for 2 and 3, and later each machine started once on empty data. `prepare` was then refused, and `handover` waited for the drained hosts for good.

**Cause.** Only each machine's data said that it was over. A host heard that again only from those that it fetches from, and a grid process never.

**Fix.** One that takes up a placement with no word from the operator asks up to five others, once a second, until most say that it is over. One word would not do: an added host may be left from before a restore.

**Not chosen.** A note in the operator's folder is missing from its other copies, and would outlast a restore of the machines.

At first only its memory said that it had moved with no word, so one that was restarted before it had heard did not ask again. Its `taken-up.jsonl` now says so.

**Left.** One whose disk is from the midst of the handover, and which the operator had told, does not ask. `fairvolt handover` tells all again, as long as one knows.

**Test.** `cluster/test_handover_end.py`.
