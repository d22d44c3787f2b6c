# Margins for buses without a device

**Problem.** A third of Harrowmere's homes have no device, and the band applies to them too. A home without solar lies below its
pole while a metered neighbor lies above it, by up to 0.02 pu, and the gap moves with load, sun and the ratio. So a margin must be a
function. I judged each option by a static test: the worst strain that a zone's controllers infer, less the true worst, at seven
operating points.

| option | error in the worst zone | outcome |
|---|---|---|
| For each term, the max over all buses in a device's care | up to 0.07 pu too high | Zones went to ±2 in band. Each term's max came from another bus. |
| The terms of the one worst bus | up to 0.058 pu | "Nearest by per-unit impedance" chose guardians on other feeders: see `nearest-device.md`. |
| The same, without far guardians | up to 0.015 pu | Good, but the load was inferred through the swing. At three times the swing, more ratio meant more margin, which meant more ratio. |
| Nearest by ohms, and the load folded into a term in the device's own voltage | -0.0009 to +0.0029 pu | Chosen. It does not use the swing. |

A controller cannot tell a low source from a heavy load. Near a substation its voltage says little about the load at all, so there
the opening load is mostly assumed. That leaves one known gap: an island near the source, under almost four times the load, let go
while an unmetered bus was at 0.948 pu (campaign seed 3).

Taking the peak load from the scenario's events would have closed the gap. It would also tell controllers the future, so
commissioning reads no weather.
