# `prepare` ended the dashboard

A tester's lead. It reads the folder at each look, and took a half-replaced one for bad input.

After its first look it now warns and goes on. If the fault lasts, its rows turn stale.

Test: `tests/cluster/test_changeover.py::test_the_dashboard_outlasts_a_folder_that_is_being_replaced`.
