# A stolen host could undo another's derating

**Found by** outside testing, as K47. A host on a lost disk took the first copy that it was given. From the code, a STORE by radio could also overwrite the record on a sound disk.

**Cause.** Nothing tied a copy to what the inverter had committed.

**Fix.** A measurement shows the committed rating and enrollment in its two spare bytes, to a 1,600th of the rating. A copy that differs counts as none, even on the host's own disk. A controller stores its own record for nobody else.
A seal was not built: its key would have to follow a device through handovers, and an empty disk cannot know whether a version had one.
**Wrong guess:** that a grid process of 0.4.0 leaves those bytes 0. A rolling upgrade of real hosts showed a controller that refused its own record for good. A process now says in its greeting that it fills them.

**Test.** `tests/keys/test_false_records_on_hosts.py`, `tests/durable/test_peer_link.py`.
