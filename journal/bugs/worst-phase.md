# Only one phase, or the average, was read

**How it showed.** Found by reading. Phase B could be out of band unseen.

**Cause.** The first voltage near nominal was taken.

**Fix.** It reads all phases that are measured alike, and takes the furthest from nominal. It changes sides only for 0.005 pu, or noise
would make a high and a low phase take turns.

**Test.** `tests/agent/test_maps.py`: its tests that use `volts`.

**Other ways, and what is left.** Taking every voltage near nominal would read the 208 V leg of a 240 V delta as a sag. An inverter moves all phases
alike, so it cannot mend a high and a low one at once.
