# A recovering agent's summary was "ok"

Found by the outside check of 0a5b6a60, as a lead. A box on an empty disk drives once it has its own record, while it still collects its neighbors' copies. Its status said "recovering", but `status --summary` said "ok", and the manual replaces the next disk on that word.

**Fix.** Until it has collected them it counts as unmeasured there too, so its zone is "unseen".

Test: `tests/endless/test_blind_spots.py::test_an_agent_is_not_ok_while_it_recovers`.
