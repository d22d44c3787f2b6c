# A fixed power rests inside the bounds

**Problem (K120).** `WSet` is one power and no bound. To take 1.5 kW from a program that gave 5 kW below a reserve, the agent commanded 3.5 kW. If that program ended, the command went on discharging the battery until the next look. [Two remedies had failed](../bugs/bug-agent-job-held-at-a-bound.md).

**Invariant.** A fixed power rests only inside the agent's own bounds. It passes through other values along the ramp, to or from the job.

The figures are of the driver's logic beside an inverter that obeys at once (`tests/agent/test_ended_jobs.py`), one run each. In the closed loop, the call grows while the battery gives over 3.5 kW and fades otherwise.

| design | kWh forced below the reserve after the job ends: steady call | closed loop | if the job goes on for 30 minutes: seconds over 4 kW | kWh that it gives |
|---|---|---|---|---|
| stand for the job, as before | 0.29 | 0.29 | 36 | 1.75 |
| aim at the bound | 0.006 | 0.29 | 26 | 1.74 |
| **and stay there once the job's return has brought the call back** | 0.006 | 0.006 | 26 | 0.10 |

The second row was a wrong guess: a call that comes and goes keeps the command on its way for good. So the hold in `agent/held_job.py` is needed for safety, and not only against hunting.

| not taken | why |
|---|---|
| Vars only, for a job beyond the bounds | The earlier attempt measured it: no help for all 1,800 s, and the job drains the reserve faster. The outside case `service/wset-stops-job-past-ramp` also needs a command of kW there |
| `WMaxLimPct` as a ceiling on the battery | Not built. It may lift the home's export limit, so it would not be the default, and it says nothing of charging |

**Cost.** While its zone needs the reserve, such a battery gives up its whole job, and its home draws that from the grid. The energy stays in the battery. After a call that came back, that lasts for up to 6 minutes more. A pause, a call for more and a sag at its own bus each end it at once.

**Left.** Inside the bounds, a fixed power still stands for a job that has ended until the next look. The zone sees the voltage that this makes, and asks accordingly.

## A look that would put the customer out (K135)

A look now gives up 16% of the rating first. Once the output has moved by half of that, the change of voltage tells where the whole look would end. If that is out of band, the look is put off.
A customer whom the battery alone holds was out for up to 6 s at each look, and is now never out in 20 minutes (`tests/agent/test_jobs.py`). To judge along the ordinary ramp failed: a quick ramp had given up 1.1 kW by the first reading, and the customer was out for 1 s.

The job stays hidden for as long as its customer needs the help, as it did while that customer was out of band.

K220, that a battery with a job gives no kW below a ratio of 1, stays. [To add kW to a hidden job](batteries-keep-their-jobs.md) is what would bring K120's harm to every cloud.
