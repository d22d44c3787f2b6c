# A battery that returned from a trip passed its edge

**How it showed.** Random restarts, pauses and trips on 60 batteries with a lag of 10 s broke "charge" in 2 of 100 runs, both with a wrong recorded lag.
An aimed run broke it with the right lag too, as 00ae572 does: a charge of 0.904 under a ceiling of 0.9.

**Causes.** The guard counted the energy under way from the output. On a return to service a rising cap holds the output down, while the lag counts from
what was asked, so the output goes on rising after the command has ended. And `SeenLag` took a trip for a quick move, or what it missed while off for a lag of the wrong sign.

**Fix.** `control/uncapped_flow.py` follows the commands for as long as the output does not fall, and the guard counts from that. `SeenLag` starts afresh whenever there is no output.

**Test.** `test_a_battery_that_returns_from_a_trip_stops_at_its_edge` in `tests/control/test_unknown_lag.py`. All nine fail without the fix.

**Cost.** A battery that returns from a trip tapers as early as if it gave all that it is asked.
