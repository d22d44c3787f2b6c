# A cut in the dark lifted the home's export limit

**Found by** the known issues. A roof with an export limit of 2 kW, whose cut only a command could hold from the night on, gave 2.985 kW the next day.

**Cause.** The command is bounded by the roof's last free output. In the dark that is 0, so the bound was dropped.

**Fix.** It is then the most that the roof has given by itself since the box started. That is a loose bound, since it includes the home's highest load.

**Left open.** A box that has seen no sun since it started, and a home whose load falls under the command. No register shows the export limit, so these have two histories with the same readings.

**Test.** `agent/test_owners.py::test_a_cut_in_the_dark_keeps_to_the_most_that_the_roof_gave_by_day`.
