# `replay` rejected a right record after an operator had raised a rating

**How it showed.** A test of the clients ran `set-capacity --scale 1.5` on one of a feeder's own PVSystems during `run`. `replay` then found an error of 0.016 pu.

**Cause.** A generator stands in for an inverter that has outgrown its files, but only the scenario's events were searched for those.

**Fix.** The record's ratings are searched too. The log of requests would miss a client that keeps none.

**Test.** `tests/opendss/test_replay_of_changes.py`.
