# An installed device got the id of another

**How it showed.** With a `fleet_row` column, retiring the new device retired one of the table.

**Cause.** Ids began at the number of rows.

**Fix.** They begin above the highest.

**Test.** `test_lost_and_old_data_take_back_no_installation_no_change_and_no_tick` in `tests/cluster/test_grid_data.py`.
