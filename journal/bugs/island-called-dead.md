# An island was refused with a false reason

**Found by** the outside check of 0a5b6a60.

**How it showed.** A feeder whose loads a grid-forming inverter carries had "no energized load".

**Cause.** Such islands are left out, and the note that says so came only after a successful import.

**Fix.** The refusal names the island and what to do. Grid-forming inverters are still not represented.

**Tests.** `opendss/test_switched_studies.py`: `test_a_feeder_that_is_all_one_island_is_refused_as_that`.
