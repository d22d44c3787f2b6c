# An inverter that was swapped behind a gateway was driven on

**How it showed.** The independent check changed a serial number, and then a firmware version, under an open connection. The agent went on driving.

**Cause.** It read model 1 only when it discovered the inverter, and the tests always restarted it.

**Fix.** It reads it at each poll while it probes, drives or hands back. That is one more request.

**Test.** `tests/agent/test_identity.py`.

**A placeholder for a serial number.** A test's inverter showed zeros for some seconds as it booted. That passed for another inverter, so the box was disengaged and forgot what to put back.
A serial number of only zeros and dashes, or only F, now counts as not shown. The test is in `tests/agent/test_later_starts.py`.

A test of that fix asked for a `release` under the placeholder, while writes failed. The agent stored the placeholder as the identity, and took the true one for another unit. It now keeps the recorded one.

**Any other stand-in,** found by reading that fix, still disengaged the box for good, so a cut was not in force. No pattern tells `123456789` from a true serial number, and a wrong guess would write one unit's settings into another.
So the agent no longer decides. It keeps its engagement, only watches, and drives again if the engaged unit returns. To an operator it is `watching`, as before; an `engage` or a `release` makes it forget that unit.
The record's format is the same. A second engagement in the record, and a time limit for the boot, lost to that: the first changes the format, and any limit can be outlasted.

A test of that fix swapped the inverter for one of the same model, which later booted with a blank serial number. It passed for the engaged unit with new firmware, and got that unit's settings.
The record's habits now note that another unit has shown. From then until the next probe, one without a serial number is never taken for the engaged unit.
The same test then let the replacement boot so the first time, with other firmware; earlier releases wrote to it too. The probe now notes that it saw a serial number, and other firmware without one is only watched.
With the same firmware, or under an earlier release's engagement, it cannot be told from the engaged unit. The former is written to only by a `release`, which must also work for a unit that hides its serial number for good; that is an expected failure.

**Open until [settings were owed](../decisions/settings-owed.md).** A `release` or an `engage` under the stand-in forgets what to put back. It cannot write, as the unit may be another's; it cannot wait, as a swapped unit never returns;
and a box that was released has promised to write no more. What stays is the revert timers and modes, and no command.
That test also showed that once a stand-in has shown, a `release` under a blank serial number ends the same way, until the next probe.

**What that cost.** A test showed that a `release` during the same unit's first boot on new firmware, with a blank serial number, now puts nothing back. That unit looks just like a replacement, and a write to a replacement is worse. It is an expected failure in `tests/agent/test_later_starts.py`.
