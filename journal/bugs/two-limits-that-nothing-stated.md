# Too many hosts, and a huge name, were not refused

**Found** by outside testing, as leads.

**Cause.** A store's rows have 14 bits for their host, so hosts from 16,384 on could acknowledge no order, though `prepare` took 50,000. And a table's line had no limit, so a name of 300 MB took 2.8 GB and was shown.

**Fix.** A cluster has at most 16,384 hosts, and a line of a table 100,000 characters. Wider keys would change the stored format, for a fleet of over 100 million devices.

**Test.** `tests/orders/test_large_answers.py`.
