# `status --summary` said "ok" in an outage

The outside check of 0a5b6a60 found this on the dashboard, and [the mend](../bugs/standing-page-said-ok.md) was made only in the page. The state itself is now `OUTAGE`, so the command says that, and exits with 3.

Test: `tests/cluster/test_changeover.py::test_a_summary_is_not_ok_while_devices_have_no_power`.
