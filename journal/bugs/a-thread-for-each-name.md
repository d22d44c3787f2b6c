# Hosts of a large cell crashed as they started

**Found by** a run of 1,000 hosts in one cell on 16 machines, whose address list had names.

A host's store asks every host of its cell when it starts. `Lookups` gave each peer's name a thread, which lingered for 2 s. That was a thousand threads for each host. With 62 hosts on a machine, about a quarter of them died of `can't start new thread`.

At most 16 threads now work through the names. **Test:** `cluster/test_addresses.py::test_a_thousand_names_take_only_a_few_threads`. The same run then lost no host.
