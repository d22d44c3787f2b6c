# A kill of the grid process took back a controller's first command

Found by `benchmarks/change_drill.py --kills 4`: "first command of -4.8932 kvar from an output of -4.2072; the ramp allows 0.6393".

**Cause,** as far as the record shows it. The epoch's grant was saved, and the first command under it was not. The controller had seen that one taken, so it went on from the set-point, -4.2541, where a first command must count from the output.

**Fix.** A device whose saved command is of an earlier epoch than its grant skips to a new epoch, as after a lost disk. Its controller then begins from the output again.
Skipping a second was weighed, but the next command would still have been the first on record.

Test: `tests/cluster/test_kept_outputs.py::test_a_controller_begins_from_the_output_again_if_its_first_command_went_unsaved`.
