# A release lost part of the installer's curve

**Found** by the outside check of 0a5b6a60: release-changes-installers-curve. `VRefAutoTms` came back as the spare curve's. From the known issues: a frozen box's late write to a curve stayed.

**Cause.** An adoption copies that point, and it was not noted. Only late caps were taken back.

**Fix.** It is noted behind the old fields, so old notes open unchanged. Caps and curves share one write that takes a late value back.

**Cost.** What an earlier version overwrote cannot be recovered: neither the inverter nor the record has it.
Five real agents of 0a5b6a60 were engaged with `--replace-curve`, four of them cut and one retired, then upgraded and released. That point, on the three with model 705, was all that differed from what had been found.

**Test.** `tests/agent/test_standby.py` and `tests/agent/test_standby_mishaps.py`.
