# A meter's offset passed for a gain

**How it showed.** With a meter 30 var off, a minute at 1.5% of its vars taught a controller a gain of 1.8. Its sound inverter then took 30 s to give 94% of its vars, in place of 6 s.
A meter with steps of 100 var did the like. An offset the other way made it give 0.66 for 0.4. No command passed the rating or a cut: the guards come after.

**Cause.** One point cannot tell an offset from a gain, and the gain was applied to commands of any size.

**Fix.** A command is changed by at most twice the kvar of error that were seen. That step now takes 7 s. A true gain is learned again as the commands grow.
That still passed a meter's error on to the output, which was unfair, and with a coarse meter it hunted in a silence. Only agents have a real meter of vars,
so they leave alone any error within 5% of the kVA. An agent's inverter that is weak by less than that stays short of its share.
Such an error at a small command also passed for disobedience, and cost the vars for ten minutes.

**Also.** A limit of vars that nobody declared, as on a roof that puts watts first, passed for a low gain. When it lifted, the inverter gave all of its vars for 0.4.
Now a gain is dropped when asking for more brings no more, and none is learned at a full command. Dropping it whenever the output stayed the same made truly weak inverters hunt.

That check failed near the full command, in three ways. The little more that could be asked was lost in the slack, which for an agent is a ninth of its vars. The output was still closing in on the limit,
which passed for an answer. And "no more" was a fixed amount, however much more was asked. Now no low gain is learned unless asking for all would show, the output must have settled to within that room,
and an answer is at least half of what the gain predicts. Of 72 pairs of command and limit, with both kinds of meter, 36 overshot by 0.18 to 0.65 of the vars, and none does now.
The cost: a weak inverter that is first asked for nearly all of its vars stays short by up to 1.5 times the slack.

A very low limit still passed for a gain for good: asked for more, the inverter gave under a fifth, seemed off, and taught nothing. Once the limit lifted
it gave 1.9 times what was wanted for over 10 s. Such a gain is now dropped too.

**Left.** Until it has been asked for more, a limit and a gain give the same readings. So a limit that lifts in the 3 s of that trial still overshoots, which is an expected failure, and so may one that keeps moving.
Only a controller that never made up for a weak inverter could avoid it.

**Tests.** `tests/control/test_gain.py`, and the last of `tests/agent/test_meters.py`.
