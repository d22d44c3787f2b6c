# A corrected `meter_var_sign` left the vars reversed

**How it showed.** A test of the clients engaged an inverter whose meter shows absorbed vars as positive, on wires too stiff for the probe to notice. After `meter_var_sign = -1` and a restart, it still injected 2.4 kvar at 1.055 pu, with no `problem`.

**Cause.** The probe learns the sign of the commands through the meter, and the record did not say under which setting.

**Fix.** It notes that among the habits, in 17 more bytes. A start under the other setting gives no vars, and says so, until the setting is put back or it is probed anew. Disengaging it instead would end its cut.

**What failed.** At first it turned its commands round, as a new probe would. A test of that fix started a spare box whose file lacked the edit: it injected all its vars at a high voltage, and no guard could see that.

**An engagement of an earlier release** has no such note. But under the other setting the meter shows the mirror image of each command. Once it has for a lag, the dead time and a poll, the box gives no vars
until its next start: within 7 s, on a model of a real meter (`tests/agent/test_var_sign.py`). That is not stored, as a change of the record would hold up the driver in an island, and let its cut lapse.

**Test.** `test_a_start_with_another_sign_for_the_meter_keeps_its_cut_and_gives_no_vars_until_it_is_probed`, in `tests/agent/test_later_starts.py`.
