# An event changed the year's advice

**Found by** outside testing: `an-event-changes-the-years-advice`.

**How it showed.** One load event took the row `advised` from 250 to 20,623 customer-hours.

**Cause.** The sheet was checked at the hardest moments of the scenario's events, which a year leaves out.

**Fix.** The rows are made with no events, and the sheet is chosen at the corners of a year alone. So it can differ from that of `validate`, and the study prints it.

**Test.** `tests/opendss/test_years.py`, the sheet depends on neither events nor boxes.
