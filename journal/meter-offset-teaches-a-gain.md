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

**Left.** Such a limit still passes for a gain at a command just under the full one, which is an expected failure, and while the limit keeps moving.

**Tests.** `tests/control/test_gain.py`, and the last of `tests/agent/test_meters.py`.
