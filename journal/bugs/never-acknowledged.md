# Changes in force were never acknowledged

**Showed.** "Try again" for ever: a roof that takes no part, a sun over 1, a meter that reads 15 W at rest
(`meter_offset_blocks_ack`), a sleeping inverter (`dead_inverter_cannot_be_retired`). A cut of 0.3 kVA to 0 came early
(`cut-small-device-to-zero`).

**Cause.** The answer waited for the reading, with one fixed allowance for rounding, whether or not any command could move it.

**Fix.** A roof's kW are held to the larger of its rating and its sun. On a real meter, a reading that has stopped falling may be
5% of the kva out (but see [cut-called-in-force](cut-called-in-force.md)). An agent with no command in force waits for no reading. Rounding shrinks with devices under 1 kVA.

**Test.** In `tests/durable`: `test_answers.py` and `test_agent_answers.py`.

**Not taken.** A plain allowance for the meter would acknowledge while a lagging output is still on its way in.
