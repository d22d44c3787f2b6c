# New firmware kept an agent's timers

**How it showed.** After a firmware update, `release` was acknowledged with the 3 s timers still in the inverter.

**Cause.** Any change of identity dropped what had to be put back.

**Fix.** With the same make and serial number the settings are handed back. The controls that were probed go before any that the firmware
has added.

**Test.** `tests/agent/test_handing_back.py`: the two tests of new firmware.

**Other ways, and what is left.** Restoring wherever our timers are found would write to a neighbor's inverter that had got this address.
