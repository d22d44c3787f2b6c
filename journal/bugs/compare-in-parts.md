# A comparison in parts

**Seen.** `compare --parts 2` said "No row holds the band" of a feeder that never left it.

**Cause.** A row holds the band only if its voltage promise is kept, and a run in parts leaves that unproven.

**Fix.** It says that a run in parts cannot show it.

**Test.** `test_a_comparison_in_parts_does_not_say_...`
