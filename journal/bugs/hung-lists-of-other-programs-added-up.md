# Other programs' lists that hung held up a control for a minute

**Found by** a tester, on real hosts.

**How it showed.** Six programs that the settings do not name had lists that hung. A control of 0% was in force after 57 s, and after 2 s without them. Another assignment's list that hung cost 15 s in each poll.

**Cause.** The lists were read in turn, each with a wait of its own.

**Fix.** They are read four at a time, and share one wait of 5 s. An assignment's list counts as another's only once all the followed programs have been found in that poll.

**Test.** `test_lists_that_hang_are_waited_for_together` in `gateway/test_utility_server.py`.
