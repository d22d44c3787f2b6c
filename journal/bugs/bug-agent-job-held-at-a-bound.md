# A battery's job stayed off after its zone had moved it

**Found** by a tester: reserve-leaves-job-held-at-zero. A battery on `WSet` carried its home below an ordered reserve. Its zone had it absorb, and it then gave 0 of 3000 W, also in a pause or a sag.

**Cause.** A command ends only once it has ramped back to the job. It may not discharge below a floor, so it never gets there. For the same reason its first step stops the whole job, past the ramp.

**Tried, and undone.** A command that a bound kept from its job was ended, unless the zone wanted it on that side. That mended the case.
A second tester then showed a relay: at a steady high source, the job went from 0 to 5 kW and back every 15 to 50 s, past the ramp each time, and its bus to 1.059 pu.

**Fix.** The relay came from giving up the whole job for the least call. Now a command may give what the job was seen to give, so the zone gets what it asks and no more, and the command can ramp back.
That holds past an ordered reserve, past a listed rating, and past `soc_min` or `soc_max` if the job was seen beyond that edge. A job that was last seen inside the edge may have ended there, so the command still stops at it.
Such a command cannot ramp back, and is ended once the zone no longer wants it. The job then shows beyond the edge, so that leap comes once.

To leave such a battery alone would also keep every bound, but a zone at its reserve would lose the help of all batteries that carry their homes in the evening.

**Cost.** If the job ends while it is hidden, the command goes on until the next look, for up to 6 minutes, also below the reserve. A job that cannot be looked at in time is no longer stood for.

**Tests.** `tests/agent/test_held_jobs.py` and `test_last_check.py`.

**A second attempt at that cost, not kept.** A battery of 13.5 kWh on `WSet` gives 5 kW below an ordered reserve, and its zone asks for 1.5 kW less for 30 minutes. This is the driver's logic alone, with an inverter that obeys at once.

| | forced below the reserve if the job ends, kWh | if it goes on: seconds without the help | in so many spells |
|---|---|---|---|
| as it is | 0.29 | 37 | 6 |
| a look after each 1% of the charge | 0.12 | 86 | 13 |
| no command of kW there | 0 | 1,800 | 1 |

The second only trades one harm for the other. The third ends the fault, but the job then discharges faster below that reserve, into a zone that is too high. `agent/test_ended_jobs.py` is the expected failure.
