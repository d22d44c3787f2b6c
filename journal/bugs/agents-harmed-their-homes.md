# Agents harmed the homes that they served

**How it showed.** With real agents beside OpenDER inverters that had owners' settings:

| | before | after |
|---|---|---|
| A battery carries its home in an outage | dark for 40 of 40 s | 0 of 40 s |
| A backup reserve of 60% | 6 kW commanded at 59.2% | stops at 60.0% |
| An export limit of 1,500 W | 4,400 W | 1,500 W |
| A probe of a battery that holds its customer at 0.956 pu | 0.935 pu | 0.956 pu |
| A battery's job in an idle zone | stopped, and a full one drained | goes on |

**Cause.** The agent held every control at all times, and read neither the tie to the grid nor any reserve. Our own inverter models had no owner, so no test could show it.

**Fix.** [Power is commanded only on need](../decisions/power-only-on-need.md). The tie, the reserves, `ChaGriSet`, local control and a fixed power factor are read at each poll. That takes a GEN24 hybrid from 18 requests in its worst poll to 19.

An island that keeps 60 Hz and shows none of the points cannot be seen. Nor can one by a roof that only follows the home's battery, until that battery shifts the frequency by 1 Hz.

**Tests.** `tests/agent/test_owners.py` and `test_jobs.py`.
