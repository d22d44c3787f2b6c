# A far switch with the same checksum lifted a pause

**Found by** a tester.

**How it showed.** A true report of a tie of F01 moved 300 paused devices of F03 to F04, where they were commanded.

**Cause.** A host widens a switch's state to the zones that its maps name. It looked the switch up by the CRC of its name alone, and two maps may share one.

**Fix.** It takes the switch that shares a zone with the fact. One that shares none counts only where new tables have moved devices, since those may have renumbered all its zones. My first fix missed that, and lost the states of switches there.

**Test.** `facts/test_clashing_switches.py`.
