# Making the simulated hardware honest

**Problem.** The simulator's inverter was read ten times a second to seven digits and obeyed in 0.2 s. Real ones report in steps of 0.1 V about once a second, and trip.
The default rule took a repeated reading for a stuck sensor, which nothing in the project could show.

## Choices
- **A measurement every tick, with held readings,** and not a measurement only at each poll. The second is closer to Modbus, but fencing, expiry and the ramp all count
  from the echo in the latest measurement; with a poll in 10 s every command would have expired before it was taken. Holding the readings models a gateway that polls the inverter
  and keeps the command protocol itself. The price: energy counters are current, so the charge estimate has it easier than in the field.
- **OpenDER as a test, not as the model.** It takes about 80 µs a device-step, a second a tick for Harrowmere. Ours is a few array operations, and OpenDER checks it tick by tick.
  Its volt-watt curve ends at 0, so ours, which ended at 0.2, now does too.
- **Vars fade with the sun, where OpenDER's fade with the output.** With OpenDER's way, curtailing past 80% takes the vars away, so a lower ratio could raise the voltage, and the
  table of ratios in the promises would no longer describe the hardware. This is a known difference, stated in the manual; a fleet that curtails that deeply would do worse than simulated.
- **A member who does not take part is a device that is not enrolled but is connected.** As a negative load it would not follow the clouds, and as a second table of roofs every user of the
  network would have needed the sun. This way an `enroll` event can also bring it in.
- **A wrong phase moves the truth, not the record.** Zone, links and settings all follow from the record, so the fault is one column, `recorded_bus`.
- **Adjustable curves ride on the rule's name,** as in `ieee1547:v4=1.05`. As scenario keys they would have described controllers, which a scenario must not, needed a new version of the
  hosts' shares, and allowed only one curve in a comparison.

## How far the steep local curve goes
Its definition ends at ±1 at the band's limits. A rival should be the strongest that it can be, so both ways on were run (customer-seconds out of band, one seed):

| | stops at ±1 | goes on to ±2 |
|---|---|---|
| IEEE 34, noon | 1,013 | 943, for 0.3 kWh curtailed |
| J1, cloud | 52.7 | 49.5 |
| J1, noon | 24.0 | 22.8 |

The IEEE 34's cloud and both cases of the IEEE 123 were the same either way. It goes on to ±2.
