# Which of the audit's allowances for wires and limits go

Outside testing listed four allowances that only the audit's code had.

| allowance | outcome |
|---|---|
| Own set-points escape the rating and the ramp | Gone; see [one ramp](one-ramp.md). |
| One sample under the rating ends an overload | Gone. It takes more than 2 s, as for a spell out of band. A count that drains as fast as it fills was considered and not built: it would join overloads that are 100 s apart, which no promise does. |
| Wires excuse voltage in the first 150 s | Stays, and was not tried. The promise says both that voltage comes first for those 150 s, and that a device which its wires hold back is at its limit. The case `verdicts/full-transformers-called-late` expects "short of capacity" at 120 to 130 s, and `test_they_are_at_their_limit_for_a_bus_that_is_out_of_band` at 20 s. To take it out, control must first overload for the whole 150 s. |
| A limit that lapses with its controller is a shock | Stays, and was not tried. The voltage without control and the run with no control both take each roof's limit from the record. They would need the limit that was ordered, which `Limits` knows only as a range, and only after the tick is solved. |
