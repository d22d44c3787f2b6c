# A disengaged roof kept its command

**Found by** the tester of the fresh fixes, on real agents. It was never released.

**How it showed.** An installer changed a revert timer while a limit was commanded. The agent disengaged, but stayed `releasing` for the whole 30 s of the trial, with the limit still enabled. It also wrote its record at each poll.

**Cause.** A release now opens a limit along the ramp before it hands back, for as long as the driver holds its lease. Each such poll found the changed timer and disengaged again, before any write. So the limit never opened, and with no timer it never lapsed. An inverter with new firmware also got those commands, unprobed.

**Fix.** To disengage gives up the lease, so the hand-back begins at once. The answer to a slow release also no longer says "it has stopped commanding" while that limit still opens.

**Test.** `test_an_inverter_whose_timers_are_changed_under_a_limit_is_handed_back` in `tests/agent/test_lasting_limits.py`.
