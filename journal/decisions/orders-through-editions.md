# A scenario's order came back, or never ended

Found by a tester, in the [ids that editions write down](../bugs/past-events-were-played-again.md).

| how it showed | cause | fix |
|---|---|---|
| A pause that had been resumed came back when one edition left it out and the next had it again | Only the last edition's orders were known, so it got a fresh id | The plan lists the orders of all editions |
| A reserve whose level was edited after it was given outlived its `resume` | The edited one got a fresh id, and the `resume` named only that | `prepare` refuses, and says to list both |

Letting the `resume` end both would name an order that the tables lack. Keeping the id, as 0.2.0 did, drops the edit in silence.

Tests: `tests/cluster/test_changeover.py`.
