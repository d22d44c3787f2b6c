# A bad read of an inverter's identity

**How it showed.** One garbled frame ended a probe. A serial number that was blank for a poll disengaged the agent; with a blank model too, it forgot what it had to put back.
A new serial number that was not UTF-8 passed for the old one, and such text made a list of errors grow at each poll.

**Cause.** Any difference counted as another inverter. pysunspec2 keeps a point's last value when it cannot decode the new one.

**Fix.** A difference is read once more. Part of the probed identity makes the agent wait, but for a release of the same model. A point is emptied before it is decoded.

**Tests.** `tests/agent/test_identity.py`.
