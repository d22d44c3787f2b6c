# Accounts booked to control what an inverter's own curve curtailed

**Found** by outside testing, `verdicts/accounts-blame-control-for-own-curves`. With no control at all, a home had "bought" 0.069 kWh because of control.

**Cause.** The accounts compared with neutral inverters, and not with the audit's run with no control. So did `trips_by_control`.

**Fix.** Where the audit has that run, `bought_kwh` and `trips_by_control` go by it. What an own curve curtails in it, up to what the roof really lost, moves from `curtailed_kwh` to `own_curve_kwh`.
The summary's `curtailed_kwh` is still the sum, or a comparison would show that own curves cost nothing.

**Test.** `test_no_account_blames_control_for_what_own_curves_do` and the test after it, in `tests/audit/test_as_built.py`.
