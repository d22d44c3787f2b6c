# The end of a spill lifted a home's export limit

**Found by** a tester, who checked the change to `test_an_export_limit_is_lifted_neither_at_rest_nor_by_a_spill`. It was never released.

**How it showed.** A real box with `inverter.no_export_limit` stood beside a mock whose own limit of 2 kW Modbus overrides. As a spill ended, the roof gave up to 5,313 W, and was above 2 kW for 5.7 s. Under fdd8c023 it gave at most 2,000 W.

**Cause.** To [keep the ramp where the sun had grown](a-roof-rose-past-its-ramp.md), a spill's limit rose for as long as the output followed. The manual promises that it stays below what the roof last gave by itself, even with that setting.
The test of that promise had been changed to look away during the ramp, and so bounded neither the height nor the length of the breach.

**Fix.** The change is undone, and the test is as it was. Without `WAval`, a grown sun and an export limit show the same, so one of the two bugs must stay.
The old one stays: there the agent ends its command, and the roof rises as it would after a cloud. In the new one, the agent's command drove it past a limit, at the end of every spill.

**Test.** `agent/test_owners.py::test_an_export_limit_is_lifted_neither_at_rest_nor_by_a_spill`. `agent/test_last_check.py::test_a_spill_under_which_the_sun_has_grown_ends_along_the_ramp` is an expected failure again.

**A later attempt** let the roof prove each step by itself: at each poll the limit is off for a moment, and then on at the output just read. So no command is ever above a free output. It ran in a model only, from 2 to 5 kW, at a ramp of 0.5 kW/s. The most kW in one second:

| inverter | limit ends at once | off for 0.05 s | 0.2 s | 0.4 s |
|---|---|---|---|---|
| lag of 2.2 s | 1.1 | 0.07 | 0.26 | 0.50 |
| lag of 0.5 s | 2.6 | 0.29 | 1.0 | 1.7 |
| lag of 0.1 s | 3.0 | 3.0 | 2.6 | 3.0 |
| lag of 0.5 s, takes commands once a second | 2.6 | 2.6 | 2.6 | 2.6 |

It helps only a slow inverter that acts on each request at once. It also needs two writes of the enable in each poll, which some keep in flash. It was not built into the agent.
