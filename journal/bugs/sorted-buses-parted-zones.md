# Sorting an import's buses changed its zones

**Found** by a tester: three zones became six, and 35% more sun was curtailed.

**Cause.** `source_r_ohm` took the circuit's rows for those of `buses.csv`, so a weak source looked stiff.

**Fix.** It finds them by name, as the other readers of a stored circuit do.

**Test.** `test_zones_end_where_devices_stop_moving_each_other` also loads each feeder with its rows reversed.
