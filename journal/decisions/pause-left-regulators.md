# A pause left regulators as members, or kept their changes unacknowledged

The outside check of 0a5b6a60 found it, with `core/pause-leaves-regulators-members` and `core/paused-regulator-never-acknowledged`. They have a zone of their own. They now follow the other zones of their circuit, and obey a pause of any. A paused one still answers the echo of a new version, without a lease. Cost: one phase's pause hands back all.

Tests: `tests/orders/test_catching_up.py`.
