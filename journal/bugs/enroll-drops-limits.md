# `enroll --csv` dropped a new device's limits

**How it showed.** A test of the operator's tools enrolled a roof with `kw_max = 2` and `kvar_absorb = 0.2`. It was acknowledged, and driven at 5 kW and 2.4 kvar.

**Cause.** The command read only the common columns, and passed over the rest. An installation had no fields for them.

**Fix.** The limits and `soc_target` go into the installation, and count when two descriptions are compared. The columns of simulated hardware are refused: a running grid cannot lengthen its delay lines.
`takes_part` and `fleet_row` mean nothing for a device that is being enrolled.

**Test.** `tests/durable/test_installed_limits.py`.
