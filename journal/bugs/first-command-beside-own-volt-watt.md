# A first command passed the ramp beside an own volt-watt curve

**Found** by outside testing, `verdicts/first-command-past-own-volt-watt`: over 3 steps from the output.

**Cause.** Three mistakes met.

- `most_spill` clamped the command that had been eased toward the output, so no command was usable.
- The standby curve was stored all the same, which ended the inverter's volt-watt. Its set-point fell to 0 while the output lagged.
- Before its first epoch a controller took any output for uncurtailed.

**Fix.** A first command may begin beyond `most_spill` where a curve curtails, and ramps back. The standby curve waits until a command has taken that curtailment over. An own curve counts as an earlier command.
With only the first and the last of these, half of the boxes in the test still waited 2 to 5 s. They now all command within 0.3 s.

**Test.** `tests/control/test_shared_ramp.py`, a curve that curtails more than control may.
