# A quick reversal taught a false gain

**Symptom.** In 3 of 20 seeds of `pumps`, one roof gave up to 16% fewer vars than its zone, long after any shock.

**Cause.** A controller learns its inverter's gain from an output that lies beyond all its recent commands. Those bounds begin to fade at once, but a polled output
is up to 2.5 s late. After a command went from -1 to 0.35 and back to -0.5, the reading was -0.66 and the bound -0.57, and it learned a gain of 1.18.

**Fix.** It learns only while its recent commands lie within a third of the present one. Within the whole of it was not enough for one of the three seeds.
