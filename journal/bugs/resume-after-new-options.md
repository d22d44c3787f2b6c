# A study went on with the results of other options

**How it showed.** A test of the operator's tools interrupted `hosting`, changed the rule's `options` from the script's command line, and ran it again: 210 kW, where a fresh folder gave 96.

**Cause.** The fingerprint had only values of a few plain types, at the top of a class or of an imported module. Dataclasses, closures, defaults and a script's globals were left out.

**Fix.** `simulation/rule_values.py` walks all that the rule's classes reach. Of a script's globals it takes those that its functions name, since the others include its clock and its results.
A value that differs in each process now makes the work start again, which is safe.

**What failed.** A test of the fix crashed it with a deep tree, and passed it with a dict that has every attribute, and with the environment. A rule that cannot be walked now never goes on, and each string brings the variable of its name.

**Not taken.** `cloudpickle` walks the same way, but gives each class a random id.

**Test.** `test_so_does_any_value_that_a_script_gives_its_rule`.
