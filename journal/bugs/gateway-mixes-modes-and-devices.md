# The gateway let one mode lift another, and followed controls for other devices

**Found by** outside testing, `gateways/export-control-lifts-generation-limit`, `gateways/control-for-other-devices-lifts-limit` and `gateways/program-listed-twice`.

**How it showed.** An export limit of 5 kW lifted a generation limit of 0. A control for storage lifted one for PV. A program's second table was ignored, by mRID even after a repeat of its name was refused.

**Cause.** All modes were folded into one share before controls were ranked, `deviceCategory` was not read, and only the first matching table was used.

**Fix.** Each mode has its own winner and default, and the lowest limit holds. Other categories get not applicable. Each table is followed.

**Test.** `gateway/test_following.py::test_each_mode_has_its_own_control_and_default` and `gateway/test_utility_server.py`.
