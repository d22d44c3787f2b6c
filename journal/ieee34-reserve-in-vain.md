# The IEEE 34 spends reserve on a held bus at noon

**How it showed.** In the independent check's `ieee34-noon`, with its own regulators, the audit counts 29 ticks of "reserve spent in vain" from 94.5 s, for bus 806.3, which the source holds.
The run was excused before d34298f, the first batch of changes to spills and guards, under the same audit.

**Cause and fix.** Not traced yet, and nothing has been tried.

**Test.** The last of `tests/control/test_side_effects_of_spills.py`, an expected failure.
