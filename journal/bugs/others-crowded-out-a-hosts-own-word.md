# Others' words on a switch crowded out a host's own

**Found by** a tester who read [the signed states](../decisions/signed-switch-states.md).

**How it showed.** 20 hosts of 0.4.0 acknowledged 14 states. They were upgraded, exchanged for two new hosts, and revoked as the manual says. Four of the switches went back to their normal state, for good, on all 124 controllers. With 16 hosts and three new ones, one run lost none.

**Cause.** A machine has room for about eight words on a switch, and kept the highest. Words on the same report differ only in their signatures, so a host dropped its own by chance. If every remaining host had, only the drained hosts' words were left.

**Fix.** A machine drops its own words last. `revoke` also says what becomes of switches now; it still described 0.4.0.

**Test.** `keys/test_switches_on_hosts.py::test_a_host_keeps_its_own_word_though_many_others_have_signed_that_report`.
