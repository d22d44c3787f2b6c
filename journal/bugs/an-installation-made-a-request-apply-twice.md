# An installation made a scenario's request apply twice

**Who found it.** A tester, on real processes. 0.4.0 has the fault too.

**How it showed.** A scenario's first event halved a device. Another device was installed, and the same tables were prepared again. After `handover` the first device stood at a quarter, and `check` said "applied twice".

**Cause.** A scenario with installed devices begins with an `enroll` event that only marks them as absent. It had the default number 0, so `prepare` gave it the label of the first event's request. That request then got a new label, and the device took it for a new one.
The audit did not know a label such as `0.1` for the scenario's, so it also counted that request as never sent.

**Fix.** The mark has a number that no event can have, and gets no label. Labels that were already given stay. The audit knows both forms of label.

**Tests.** In `tests/cluster/test_changeover.py`, `test_requests_keep_their_ids_through_editions_that_take_in_installed_devices` and the one after it.
