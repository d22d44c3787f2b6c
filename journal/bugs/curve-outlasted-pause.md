# A slow ramp kept its standby curve in a pause

**Found by** the outside check of 0a5b6a60, as a lead, and in its generated scenarios as "order not obeyed".

**Cause.** A curve takes the place of one set-point, so it waited while the ramp was at its limit. The answer to `pause` leaned on that, to wait for the ramp too.

**Fix.** A pause takes the curve off at once. The answer lists those that are `ramping_down`, and waits for them as before.

**Cost.** Neutral comes one tick later.

**Test.** `test_a_pause_takes_the_curve_off_an_inverter_that_ramps_slowly` in `tests/orders/test_catching_up.py`.
