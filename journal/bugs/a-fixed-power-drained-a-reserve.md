# A fixed power drained a reserve, and a look put a customer out

**Found by** the known issues (K120 and K135).

**How it showed.** A battery on `WSet` was held at 3.5 kW for a program that had ended, and gave 0.29 kWh from below an ordered reserve. And each look at a program put a customer who needed the help out of band for up to 6 s.

**Cause.** A command was allowed whatever its job had been seen to give. A look was given up only once the voltage had left the band.

**Fix.** [A fixed power rests only inside the agent's bounds](../decisions/a-fixed-power-rests-inside-the-bounds.md), and a look foresees its voltage.

**Tests.** `tests/agent/test_ended_jobs.py`, and `test_no_look_puts_the_customer_out_of_band` in `tests/agent/test_jobs.py`.
