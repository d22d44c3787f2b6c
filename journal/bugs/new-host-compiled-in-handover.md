# A new machine compiled only once its handover had begun

**Found** by a tester: with two hosts added to three, nobody commanded for 77 s. Tests and drills share one cache of machine code, and so missed it.

**Cause.** Only a host with devices readied its kernels and looked for its rule.

**Fix.** One that is to be added does both before it says that it is ready. In the tester's case all hosts then stepped after 1.9 s. An upgraded machine still compiles at its first start, unless something has run there before, as the manual's steps now ask.

**Cost.** It answers nobody while it compiles. A cluster that grows from one host needs those answers if host and grid process restart together, and a tester then saw over 36 s without control, against 6 s before. The manual now waits for `ready` at that step.

**Test.** `tests/cluster/test_new_machine.py`.
