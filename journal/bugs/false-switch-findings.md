# Closed switches were found open

**How it showed.** We aimed faults at the witnesses of a closed switch, on seeds 9101 to 9130 with real meters. It was found open, and the tail moved to the wrong zone, in 18 of 30 runs with two sensors
biased by 0.03 pu, and in 16 with two stuck. Sound sensors did it too: in 7 with ten times the load on one side, in 2 with one pole overloaded, and in 1 with a cloud on one side. Even overloads and meters off by 0.005 pu did not.
On seed 6001 a tie that had truly reported opening was found closed 3 s later, because the other switch's news was still on its way.

**Cause.** Two homes made a side's case, and the bound let one side's drop offset the other's. Patience went by a switch's normal state, and counted from the start of the outage.

**Options,** tried on some 200 recorded runs of seeds 9001 to 9040:

| | worst false gap, pu | gap of the silent reference noon |
|---|---|---|
| one state of load, sun and ratio for both sides; misfit less twice that within a side | 0.035 | 0.012 |
| each side has its own state, and gives a range for the voltage at the switch | 0.017 | 0.010 |
| the same, widened both ways by twice the homes' drop | 0.001 | 0.004 |

The worst were all overloaded poles, which only lower readings, so the range is widened upward alone, and a gap counts from 0.004 pu. Live, two liars and one honest home still fitted some wild state in 6 runs of 112.
So one home that reads like the other side, at about the caller's ratio, is a veto.

| fresh seeds | before | after |
|---|---|---|
| false findings in 72 runs, 9201 to 9209 | 12 | 0 |
| voltage or no harm broken in 48 silent or wrong transfers, 9301 to 9324 | 1 | 0 |
| silent transfers found, of those 24 | 15 | 12 |
| switches with enough witnesses, of those 24 | 20 | 19 |
| letters a run | 54 | 172 |

The reference noon is now found after 22 s, within the 30 s of a needless spill. The rule did not change: a moved tail does answer to its own spill, so a zone cannot see that its work is in vain.

Calling all witnesses whenever the zone was in its reserve took 425 letters a run. Now those across answer only if they have drifted since the last clear verdict. On `fsk150` most calls got no quorum until the missing were reminded.

## Slow news
With no channel only some radios pushed a fact, and then not for 0.5 s. All now push a switch's state three times in 0.4 s. The last to know did so after 2 s in place of 5 on seed 6025, 11 for 15 on 6033 (62 hops), and 17 for 23 on 6001 (94 hops).
For orders the same made a curve come back late after a resume, for a reason that was not found, so they are pushed as before.

## Seeds that broke a promise

| seed | cause |
|---|---|
| 6031 | batteries that were cut off in the dark section wind up for it after a back-feed. When its roofs boot, their plan reaches the old zone before the tie's news does. Open |
| 6019 | the old zone works for a back-fed tail until its roofs boot, and is unfair for a second as it lets go. Open |
| 8010 | a silent switch that is not found. Open |
| 6050, 6024 | they break the same promise without the switching |
| 6029, 5010 | they no longer broke one; nor did 6024 with its switching |
| 9401, 9412 | the two of 9401 to 9424 that break one, before and after. The first looks like 6019; the second also fails if commissioned for its new wires |

**Tests.** `tests/switching/test_switch_checks.py`.
