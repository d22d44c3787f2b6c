# A retirement at a start was never acknowledged

**How it showed.** An engaged box that was retired as it started said "retired", and answered every `retire` with 503.

**Cause.** It had taken over while still enrolled. The driver writes nothing to a retired inverter, so no first command came within a step of
the inverter's own output, and the set-point never took up the retirement.

**Fix.** A retired inverter that is not being written to counts as handed back, whatever the set-point says.

**Test.** `tests/agent/test_answers.py`: the last one. It sets that state by hand, since eight seeded restarts in virtual time never reached it.
