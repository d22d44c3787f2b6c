# A new switch could inherit the state of a former one

**Found by** a tester, and listed as a known issue.

**Cause.** A state is stored under the checksum of its switch's name. `prepare` compared the checksums within the new tables, and not with the cluster's.

**Fix.** It refuses a new name that has the checksum of one in the cluster's present tables. A pilot's folder keeps no tables, and no folder keeps those of older editions, so those two cases stay open.

**Test.** `facts/test_clashing_switches.py`.
