# A box that was held up for 2 s ramped from nothing

A rehearsal of 8 agents with 32 pauses of 1 to 2.1 s broke safety three times, as in "command went from -4.20 to -0.31 kvar".

A set-point expires after 2 s without a measurement. A shorter pause is enough, if the box then waits for a reading or for its neighbors.
The lease outlasted that, so the controller went on from its expired set-point near 0, while the 3 s timer or the standby curve still held the output.
The driver ramps its own writes, but it was told to ramp toward 0 just when the vars were needed.

A box whose set-point has expired now takes over from the output, as at a new lease. The same rehearsal then had no breach.
To let the record's set-point expire toward 0 too would only have hidden the dip. Test: `tests/agent/test_takeover.py`.
