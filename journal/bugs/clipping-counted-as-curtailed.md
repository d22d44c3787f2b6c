# Clipping counted as curtailed

**Seen.** Panels larger than their inverter lost 23% "to control" under `none`.

**Cause.** The account took the panels' power for the neutral output.

**Fix.** `Plant.neutral_kw` serves the accounts, the least effort and harm.

**Test.** `test_what_an_inverter_clips_is_not_curtailed`.
