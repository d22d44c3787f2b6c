# A handover did not follow a host to its new address

Found by the outside check of 0a5b6a60 (`upkeep/handover-ignores-moved-host`). It never finished, since hosts fetched only from the addresses in their own lists.

A host now names the sources that it lacks, and `handover` answers with the operator's addresses for them. The host tries those and its own; TLS shows who answers.
What the endpoint has learned would not do: a source need not be a peer, and a restart forgets it. It costs that host one more start.

Test: `tests/cluster/test_changing_faults.py::test_installations_wait_for_a_handover_and_that_follows_a_replaced_host`.
