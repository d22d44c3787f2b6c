# A battery that lent no kW gave no vars for ten minutes after an outage

A battery's controller runs through an outage. Once the bus is back it asks for vars, while its inverter still waits to re-enter. With an exact meter, an output of nothing
passed for a trip only if kW had been asked for too. A battery with `vars_only` or `vars_first`, or at its owner's reserve, is asked for none. So it was taken for
disobedient after 4 s, and asked for no vars for 600 s. That broke voltage ("not at limit") and fairness.

Any inverter that reads nothing may now have stopped, as was already so with an agent's meter. One that really gives no vars is found once it gives kW; until then, asking it costs nothing.
Test: `control/test_obedience.py`.
