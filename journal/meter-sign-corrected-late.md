# A corrected `meter_var_sign` left the vars reversed

**How it showed.** A tester of the clients engaged an inverter whose meter shows absorbed vars as positive, on wires too stiff for the probe to notice. After `meter_var_sign = -1` and a restart, it still injected 2.4 kvar at 1.055 pu, with no `problem`.

**Cause.** The probe learns the sign of the commands through the meter, and the record did not say under which setting.

**Fix.** It notes that among the habits, in 17 more bytes. A start under the other setting turns its commands round, as a new probe would. Disengaging it instead would end its cut.

**Left.** An engagement of an earlier release has no such note, and nothing else tells the setting of its probe. Release such a box and engage it again after the correction.

**Test.** `test_a_start_with_another_sign_for_the_meter_commands_vars_as_a_new_probe_would`, in `tests/agent/test_later_starts.py`.
