# A rule's own silence excused it

**Seen.** Under a rule that sends a frame every 8 s on a perfect radio, a device of a short group stayed idle, and voltage was "excused".

**Cause.** Any silence of under 30 s excused a device, as long as some neighbor had sent within 10 s.

**Fix.** For voltage, a neighbor must have sent a frame that the device missed. Fairness is as before, since its promise excuses any silence of 2 s and limits their sum.

**Test.** `test_a_silence_of_the_rule_s_own_making_excuses_nobody_from_voltage`.
