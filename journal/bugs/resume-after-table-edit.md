# Going on after an edit to a rule's table

**Seen.** A rule's fingerprint did not change with a file that the rule reads as it starts or steps, so an interrupted command would go on from the old table's state.

**Cause.** Only source, and plain values at the top of a module or class, were compared.

**Fix.** Files that the source names are compared too (`simulation/rule_source.py`). A path that is computed, or comes from the environment, is still not seen.

**Test.** `test_an_edit_to_anything_that_a_rule_is_made_of_...`
