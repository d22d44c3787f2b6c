# A retirement waited for a tripped roof

**Found by** the outside check of 0a5b6a60.

**How it showed.** After a restart beside a tripped roof, a retirement took 282 s. The answers said that the output was not yet inside the rating, at 0 kW.

**Cause.** No output at all looks like a deep curtailment, so no first command was safe, and only a command commits a change.

**Fix.** A tripped inverter says that it is disconnected, as it did after an outage. A change that waits for a command says that.

**Test.** `control/test_limits_after_restart.py`, the tripped roof.
