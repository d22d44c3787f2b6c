# A bad read of an inverter's identity

**How it showed.** One garbled frame ended a probe. A serial number that was blank for a poll disengaged the agent; with a blank model too, it forgot what it had to put back.
A new serial number that was not UTF-8 passed for the old one, and such text made a list of errors grow at each poll.

**Cause.** Any difference counted as another inverter. pysunspec2 keeps a point's last value when it cannot decode the new one.

**Fix.** A difference is read once more. Part of the probed identity makes the agent wait, but for a release of the same model. A point is emptied before it is decoded.

**Tests.** `tests/agent/test_identity.py`.

**A blank firmware version or make** still passed for new firmware; a test of the clients found it. The roof was handed back, and went from its cut of 2.5 kW to 4.5 kW for good.
Only a missing model or serial number had counted. Now any missing field does, and so does a version of zeros. Firmware that drops its version for good is not driven until it is released and engaged.
