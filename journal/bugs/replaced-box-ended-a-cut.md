# A replaced box kept ending its replacement's cut

**How it showed.** A replaced box boots with Modbus but no radio, so no neighbor can turn it away. Its replacement holds a battery inside a cut, by the two rates of model 124.
Whenever the battery's own program ran above `soc_max`, below `soc_min`, or charged under `ChaGriSet`, the old box switched the cut off. On real processes, a battery that was cut to 1.8 kW took up to 4.5 kW, and was past its cut for 23 s of 35.

**Cause.** A box without a majority [ends a battery's command that a live agent would have lowered](poller-drains-battery.md), and it judged that by the output.
But [an agent leaves a battery's job alone](../decisions/power-only-on-need.md), so the output is no longer the command. Each change was sound by itself.

**Fix.** It also asks whether the registers force that power. A span that includes the allowed power forces nothing. The same run now never passes the cut.

**Left.** For two lapses after its last write, a box takes a command with its own values for its own. On a Fronius a replacement can begin after one lapse and a poll, so a box that thaws between the two ends that command once.
By argument, both cures cost more: a shorter time leaves a stalled box's own command to a monitor, and a longer rest lengthens the lapse of every restart.

**Tests.** `tests/agent/test_stray_command.py`.
