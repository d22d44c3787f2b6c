# A replay left out the bus of an installed device

**Found** by a tester, as a lead: `replay` printed 0 bus-seconds out of band where `check` had 150.6. It also said "confirms" with 18 of 172 instants unsolved.

**Cause.** It went by the customers of the tables alone.

**Fix.** It admits new customers by the audit's own rule. Its last line now says that it covers only the instants that OpenDSS solves.

**Test.** `opendss/test_new_customers.py::test_a_replay_counts_it_as_the_audit_does`.
