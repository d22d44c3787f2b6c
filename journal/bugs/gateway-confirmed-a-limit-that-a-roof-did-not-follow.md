# The gateway confirmed a limit that an engaged roof did not follow

**Found by** a tester, on four agents behind a DNP3 master and an IEEE 2030.5 server. The case of `not_stored` was known from reading.

**How it showed.** One roof lacked `inverter.no_export_limit`, and gave 5,400 W under a limit of 1,200. `fairvolt limit` exited with 3, but the master got `SUCCESS` and the server "started". A set-point with no end got `SUCCESS` too, beside an inverter that cannot store it.

**Cause.** The gateway had a rule of its own, by which one roof that followed was enough. It dated from when an answer did not say which boxes only watch.

**Fix.** The command and the gateway share `leaves_some_out`. When a zone's figures change, the gateway asks again, so "started" comes once the last roof follows.
The cost: in a zone with a Fronius, or after 14 stored limits, a set-point fails unless `limit_for_s` is set.

**Test.** `gateway/test_late_controls.py`, which also holds the log's names and the exit code, and `test_a_control_has_started_once_the_last_pv_system_follows_it`. Two tests that expected `SUCCESS` beside such a roof now expect the failure.
