# The summary showed each zone twice during an upgrade

Found by a review. Hosts on a folder of 3a68a72 know zones only by number. Numbers were turned into names only if the operator's folder was as old.
Now any number that is not itself a zone's name is.

Test: `tests/cluster/test_changeover.py::test_a_summary_joins_the_parts_of_a_zone_that_one_host_knows_only_by_number`.
