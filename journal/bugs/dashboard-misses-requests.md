# The dashboard showed a false breach after a request, and wrong voltages after an installation

**How it showed.** A `set-capacity` or `retire` during a run gave "Broken so far: fairness" to the end, though the audit said kept. After a new device's `enroll` the map was 0.016 pu off.

**Cause.** The live audit was never told of operators' requests, which excuse a device while it ramps. And it cut installed devices out of each block, so it solved the wires without their power.

**Fix.** `launcher/live_audit.py` reads the request log before each block. An auditor can neither take in a device nor revise the past, so after an installation, or after a change by a client that
keeps no log, it begins again from the record and the last blocks.

**Test.** The first of `tests/web/test_true_pages.py`: a browser beside a real run, with all four kinds of request, held to the final audit.

**Cost.** Beginning again takes as long as auditing that feeder so far. If that passes 15 blocks, the dashboard is dropped, and says so.
