# The pilot rig, and what an agent costs

## What the record's commands are
The audit wants a set-point for every tick, with an expiry on our ramp. The registers have one a second, rounded, and a revert is a step.
Judging those would fail safety at every revert for a reason that is the inverter's. So the record has the set-point at the agent's terminal,
which is also where `simulate` records a polled device, and the outputs are OpenDER's. Because that takes the agents' word, the Modbus servers
keep their own count of writes while watching, writes past the rating, writes to settings, and how long a command outlived its last write.

## What OpenDER taught
- Its batteries change kW at once, while its vars take 2.2 s. The controller has one lag for both, and leads it. By calculation that would ring, so the
  probe notes a quick battery and the agent gives it the lag. This was not tried without.
- Any change of var mode ramps over 15 s per unit, and from 0, not from the last output. So the agent keeps the var control enabled even at neutral.
- On a street with 80% more solar, which reaches 1.143 pu and needs curtailment, 16 agents kept every promise: longest spell 4.1 s and fair after
  15.2 s, against 4.1 and 16.7 s in `simulate`.

My first street peaked at 1.061 pu, and IEEE 1547 brought it back in 1.4 s. I lengthened the line by a third, before running any agent on it.
IEEE 1547 still holds its noon step.

## Processor time: the target of 2% of a core is missed
Of about 4.1%, the pure step takes 2.7, the rest of the loop 0.6 and Modbus 0.8. A step for one row is a thousand small NumPy calls:
0.9 ms back to back, and 2.5 ms after a sleep of 100 ms has emptied the caches. So ten steps a second are over the target by themselves.

| option | most of any agent, three runs on an idle machine | longest spell in `short` |
|---|---|---|
| **Wake every tick** | 4.3 to 4.8% | 2.5 to 3.0 s |
| Wake every 0.5 s, and step five ticks back to back (`--wake-s 0.5`) | 3.4 to 4.1% | 3.4 to 3.7 s |
| Wake every second; one run of `noon` on a busy machine | 3.5% | 4.0 s, against 3.0 |

I expected batching to halve the cost. While a zone acts, the rule does more in each step than my idle test had shown. It buys a sixth,
and costs the figure that matters most, so it is only a setting. Not built: a compiled step, since loading Numba would break the limit of
60 MB, and a second rule in plain Python for one row, since the pilot's point is to run the same code.

## Five boxes on a real feeder

IEEE 8500, imported with `--solar 600 --batteries 150 --seed 5150`, at 0.7 of its load, with the noon step at 10.7 s of 90. Only `solar231`, `solar266`,
`solar435`, `battery53` and `battery54` take part. All five were engaged and released, and safety and no harm were kept.

**Five boxes do not hold a feeder.** It had 25,985 bus-seconds out of band, against 25,883 in `simulate` and 27,048 with those five on IEEE 1547.
Their own homes were out for up to 15 s. Two promises were broken:

- Voltage, as in `simulate`: the boxes were not yet at their limit 10 s after the step.
- Fairness, by ratios 0.044 apart where 0.04 is allowed. The roofs had never given their full sun before they were curtailed, so the agents guessed it too low.
