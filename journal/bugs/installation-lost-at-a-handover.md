# A handover erased an acknowledged installation

Found by the outside check of 0a5b6a60 (`upkeep/installation-lost-at-handover`). A grid process that was restarted without `next/` took installations, and the handover then deleted their ledger.

Only the presence of `next/` said that a handover was to come. The edition's own plan now says so (`coming_placement`), and installations wait by that. An edition that 0a5b6a60 prepared still goes by `next/` alone.

Test: `tests/cluster/test_changing_faults.py::test_installations_wait_for_a_handover_and_that_follows_a_replaced_host`.
