# After an outage in a pause, a first command passed the ramp

**Found** by outside testing, `verdicts/resume-after-outage-past-ramp`: up to 7 steps from the output.

**Cause.** A box that booted in a pause counted its neutral commands as sent, though it dropped them to let go. After 2.5 s of that it took one for accepted, and so did not guard its real first command.

**Fix.** While an inverter says that it has taken no command of this epoch, that outranks any earlier guess.

**Test.** `tests/control/test_shared_ramp.py`, a box that boots in a pause.
