# Resume after rule edit

**Seen.** A command went on with the results of a rule that had been edited since.

**Cause.** Only the file that defines `step` was in the fingerprint.

**Fix.** `simulation/rule_source.py` adds the modules of all its classes, what they import even inside functions, and their plain values, which catches a data file that is read on import. A data file that is read only while stepping is not seen, nor is an installed library.

**Test.** `test_an_edit_to_anything_that_a_rule_is_made_of_starts_the_work_again`.
