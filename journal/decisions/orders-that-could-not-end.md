# Resumes, small zones and switch versions were refused

The outside check of 0a5b6a60 found it, with `clients/resume-all-stops-at-20`, `core/repeated-resume-all-is-refused`, `boxes/small-zone-order-never-acknowledged` and `clients/switch-jammed-by-large-version`. Ends now go 20 at a time. `--all` names pauses that stand on any machine, or else the last that were ended. Replies count by address, not by a box's id. A switch's version always leaves room for a later one.

Tests: `tests/orders/test_lasting_orders.py`.
