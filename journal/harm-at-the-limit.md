# Harm at the limit

**How it showed.** On EPRI ckt7 at full load, all three zones are short of capacity, and a customer falls from 0.951 to 0.938 pu.

**Cause.** It is one phase of a three-phase service at 208 V. A battery of 15 kW on the next phase of that service pulls it down by 0.030 pu through the service's mutual impedance. Its own zone, at its limit, adds 0.011, and all other devices 0.005.
I had guessed a margin that was too small, but its own zone has nothing left to give.

**Why it is open.** Promise 2 accepts "short of capacity" only with every device of that battery's group at its limit. That fixes the battery's output, and the other zones are already doing their best for this customer. So no design keeps both promises as they stand.

The way out is a limit that commissioning sets for such a device, from its effect on the buses of other zones, and an audit that counts a device held by it as at its limit. Neither is built.
`test_a_zone_at_its_limit_pushes_no_customer_of_another_phase_out` is the expected failure.
