# A new switch could inherit the state of a former one

**Found by** a tester, and listed as a known issue.

**Cause.** A state is stored under the checksum of its switch's name. `prepare` compared the checksums within the new tables, and not with the cluster's.

**Fix.** It refuses a new name that has the checksum of one in the cluster's present tables. A pilot's folder keeps no tables, and no folder keeps those of older editions, so those two cases stayed open at first.
Now a pilot's plan lists every switch that it has had, and a cluster's lists those that were removed. A pilot of an earlier release has them on its boxes' maps. A switch that an earlier release removed is not known.

**Test.** `facts/test_clashing_switches.py`.
