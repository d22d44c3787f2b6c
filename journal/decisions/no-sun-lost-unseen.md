# A rating that has no safe limit is refused

**Problem.** So as to lift no [export limit](../bugs/bug-agent-export-limit.md), a roof without caps got a limit no higher than what it had given by itself. Under that limit it can never show more.
A roof that was engaged or cut in 30% sun gave 1,800 of 5,400 W at every later noon, while the summary said "ok" and "curtailed 0.0 kW".

| option | outcome |
|---|---|
| Give the whole limit | It lifts an export limit, by default. |
| Switch the limit off now and then, to look | It passes the cut of a roof that has no export limit. |
| Refuse every such cut but one to 0 | It also refuses the cuts that matter most, at noon, which lose nothing. |
| Refuse a rating whose limit is above what the roof gives just then | Chosen. What is taken costs no sun beyond the cut, and lifts no export limit unless the home's load falls. |

The refusal is stored as the registry's others are, so a late repeat is not taken when the sun returns. It also ends the cut in the dark that had its whole limit. The price is that such a roof can be cut only to 0 at night, until an installer sets `inverter.no_export_limit`.
The old level stays as a guard, for caps that fail after a cut was taken, and for boxes that 0.3.0 engaged.

**A wrong turn.** A cloud between the acceptance and the first write must not set the level. The first way took the best output of the last 20 s, and five tests showed that it lifted an export limit that had just begun to bind. Now only an operator's request keeps that output, for 30 s.

**Two ways round it,** which a tester found on real processes. A cut to 0 in the dark noted the level as unknown, so any raise was then taken: 4,178 W past an export limit of 2,000. The level now stays what the roof has shown.
And a box whose inverter had not answered since its start barred nothing. With no fresh reading it now takes only a cut to 0, a deeper cut, or its whole rating.

**Found on the way.** `set-capacity --kva 4.3` on a device of 4.3 kVA gave a scale of 0.99999994, by 32-bit rounding. That counted as a cut, which on `WSet` stops the owner's program. It now gives 1.

## Counting what a cut withholds

No real make shows `WAval`, and a cut hides the sun for as long as it lasts. The last free output would count nothing after one night. So where the sun is hidden, the figure is the nameplate less the output while the roof stands at its cut, and is called an upper bound wherever it shows.
For a cut to 0 that bound counts the night too. The bench's inverter counts its caps into `WAval`, as a real one may, so a `WAval` that equals the cut is taken as hidden.

**Test.** `tests/agent/test_withheld_sun.py`, and on real processes `test_commands.py`.
