# A late box ended its limit, and so prolonged its vars

**Found by** the drill `agents-disks`, with seed 8431, among five drills on three cores. On two inverters whose timers any message restarts, a command of 0 var lasted 7 to 8 s, where 4.25 are allowed.

**Cause.** A read was answered late, so the box ended its command itself. The overloaded plant took the limit's disable over 2 s later, which restarted the timer of the vars. Their disable never came. The box sends none once its last look is `revert_s` old, and by then it was.

**Fix.** If one disable has been taken, it looks again, and ends what is still its own. It does so only within twice `revert_s` of the last look, before a replacement can have commanded the same values.

**Not chosen.** To go on after a write that got no answer: each further request may prolong a battery's command. The logs do not tell whether that write was answered in time, so this may not be all that the drill saw. The 2 s on the way are beyond any box, and stay a known issue.

**Test.** `test_it_ends_its_vars_too_though_ending_its_limit_took_until_its_last_look_was_old`.
