# A mesh on one phase went unseen

**Found by** the outside check of 0a5b6a60, `studies/one-phase-mesh-unseen`.

**How it showed.** The notes offered a single-phase jumper as a switch, and opening it was refused with a false reason.

**Cause.** A conductor outside the tree was ignored if another phase joined the same two buses.

**Fix.** It closes a loop if both its ends are of one phase, and neither is a second leg or an idle wire. Counting every such conductor would take each open-delta bank for a mesh. The jumper is now listed as in a mesh, and still cannot be opened.

**Tests.** `opendss/test_switched_studies.py`: `test_a_jumper_on_one_phase_lies_in_a_mesh`, beside `test_an_open_delta_bank_makes_no_mesh`.
