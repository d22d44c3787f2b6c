# A paused box's vars returned until its standby curve was off

**Known** for a box with a neighbor down. `benchmarks/gateway_drill.py` showed it with none down: on `fsk150` with 20% loss, an inverter's vars reached 0 within a second of a pause, and then returned nearly in full. On one box that lasted 8 s, and on another over 25 s.

**Cause.** A curve outlasts its box, so its neighbors first note the order and then the write. Each note takes seconds on a slow radio. The driver ended its commands as soon as they were neutral, and the inverter then followed the curve.

**Mend.** The driver commands 0 until the curve is off. A box that starts under a pause does so from its first look at the curve.

Taking the curve off without a note was rejected, since the note keeps a box that has been replaced from writing. A box that dies before its curve is off still leaves it on, and the answer to the pause names it.
