# An installation changed the regulators' standby settings

**How it showed.** After nine installations, a member regulator whose host died tapped down to 119.6 V. The record said that it had its own setting, 123 V.

**Cause.** An installation builds the network again, and that worked out the standby settings from all devices. The record lists them once, from the table.

**Fix.** A scenario knows which devices were installed. The opening taps and the standby settings leave those out.

**Test.** `tests/members/test_installed_standby.py`.
