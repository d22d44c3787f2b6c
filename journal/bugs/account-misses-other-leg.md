# Account misses other leg

**Seen.** A home was out of band for 99 s, and its account said 0.

**Cause.** The account looked at what the inverter reads, the mean of both legs.

**Fix.** It counts a tick if any leg or phase on which its customer is judged is out. The replay's "customer-seconds" counted legs too, and now have the summary's name, bus-seconds.

**Test.** `test_a_home_s_account_counts_either_leg`.
