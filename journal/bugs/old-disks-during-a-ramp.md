# A cut was acknowledged on copies that old disks had lost during its ramp

**How it showed.** The drill `mid-cut-old`: while a cut waited for its ramp, two of three hosts restarted in turn on backups from just before it. It was acknowledged 16 s later with one copy, and lost with that disk.

**Cause.** Copies are made while the output ramps, and were counted only then. A host on an empty disk announced its loss, but one on an old disk cannot know of it.

**Fix.** If the count is over 2 s old when the change is committed, the acknowledgment waits for a new one, which also makes the copies again.
That alone missed a slow inverter: its cut is committed at once, and the acknowledgment waits for the output. With a lag of 5 s it too came with one copy. So a wait of over 2 s for the output also ends with a new count.

**Test.** The first test, with old disks, and the last in `tests/durable/test_rolling_disks.py`.

**Cost.** One more round of the radio before the answer to a cut whose ramp or output takes over 2 s.

**Dropped.** Counting again before the commit: a change that lacks copies stops ramping, so a slow ramp could leave the cut and come back for ever.
