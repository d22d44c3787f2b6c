# A pilot that stalled broke the ramp, and left sound inverters unengaged

**How it showed.** The plant of one `make pilot` stalled for 4 s, twice. In `cloud`, four first commands were past the ramp. In `cloud-faults`, six probes ended
with "4.7 s passed between two commands". SIGSTOP of the plant, the agents or both, in a street of eight, showed the refusals again, and one more fault. The first breach
needed a plant that is slow to catch up: with 40 ms added to its step, three stalls gave 34 such commands before the fixes, and none after. Reading the probe showed a fourth.

| fault | whose | cause | fix |
|---|---|---|---|
| first commands past the ramp | the rig | While it caught up, the plant showed agents the outputs of 3 s before, took their writes into that past, and fired its timers by the wall clock. The record then held each command against an output that no agent was shown. | A server answers only while the plant is on time, and its timers keep the plant's time. |
| sound inverters refused | the agent | Any gap or unanswered write ended the probe. | It comes to rest and begins again, up to twice. |
| a Fronius taken for an ordinary inverter | the agent | A stall while the probe awaited the lapse was a silence, so the timer fired, and seemed to do so despite reads. Such a box would never have fallen silent. | Every gap of `revert_s` voids the attempt. |
| a roof's first command of 0 kW, from 0.32 kW under its sun | the agent | A roof was always taken over as uncurtailed, though its own curve or a lapsed limit held it down. | It is taken over from its shortfall. |

**Cost.** A plant that cannot keep up at all now starves its agents, whose probes then fail.

**Tests.** `tests/agent/test_stalls.py`, and the last in `test_meters.py`.

**A later run that was unproven on time** was on a busy machine. At 8a7c93f, on three cores of its own, no tick of the plant was late in the first four cases, `cloud-faults` among them,
its longest lag there was 0.05 s, and `make pilot` exited with 0. Nothing in the rig was changed for that.

**Wrong guess.** That the whole machine had stalled. The agents' logs have a line for every second.
