# Small untruths on the pages

Each has its test in `tests/web/test_true_pages.py`, and each test fails without its fix.

| how it showed | cause | fix |
|---|---|---|
| Another run's address, in the same tab, kept the old verdict | The addresses differ only after `#`, so the browser loaded nothing | On a new token the page asks which run answers, and reloads if it is another |
| 14 kW from a nameplate of 7 | Frames had no scale | They have, and the panel gives the present rating |
| "Send a cloud" brought the sun out | It set 30% whatever the sun was | Refused if it would move any roof's sun the other way; "Clear the sky" too |
| 0.001 cycles against a median of 0.001 | Three fixed decimals | As many as give the largest two digits |
| A ratio for a dead controller in the CSV | The record keeps its last report | Empty |
| Extremes "to next row" from before the row | The audit's series has whole seconds, and frames need not | The seconds that a frame parts are solved tick by tick |
| A blank chart after the run's end; stale pictures under "finished" | Nothing said so | A line does |
