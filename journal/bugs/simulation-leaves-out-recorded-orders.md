# A simulation of a run's scenario left out its orders, and called them disobeyed

**Found** by a tester: `fairvolt.simulate(Run(out).scenario)`, after a pause and a limit by hand.

**Cause.** A record's lines of such orders only tell of them, so no operator gave them, while the audit judged them.

**Fix.** The Python API turns each acknowledged order into one of the scenario's, at the time when it was sent. One that got no acknowledgment is left out.

**Test.** `test_a_simulation_gives_the_orders_that_were_acknowledged` in `tests/orders/test_orders_of_a_record.py`.
