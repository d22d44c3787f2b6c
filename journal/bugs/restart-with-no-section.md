# A restart crashed a run with members

**Found by** the outside check of 0a5b6a60, `studies/restart-beside-members-crashes`.

**How it showed.** `compare` ended with a shape mismatch when a box that no regulator moves booted again.

**Cause.** A restart builds fresh state for its rows alone. With no lane among them, the members' layer took it that there is no shared channel, and built the other kind of sender.

**Fix.** The layer decides that once, from all its radios, and passes it on to a restart.

**Tests.** `opendss/test_switched_studies.py`: `test_a_radio_that_carries_no_section_restarts_on_a_shared_channel`.
