# A host's false switch state outlasted its revocation

**Found by** outside testing, as K48, K49 and K52 of its inventory. A false state reached a whole cell and stayed, and a box's revocation could take back a true one.

**Cause.** A state did not show who had reported it.

**Fix.** [It is signed](../decisions/signed-switch-states.md), and each machine keeps the states that a lie has displaced.

**Test.** `tests/keys/test_switches_on_hosts.py`, `tests/keys/test_false_switches.py`.
