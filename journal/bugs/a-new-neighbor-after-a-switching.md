# A box crashed at every start once it heard a new neighbor after a switching

**Found by** a tester, on real boxes. 0.4.0 has it too.

**How it showed.** A switch had moved, and the box next door was then switched on. The running box died with an `IndexError`, and again each time that it was restarted.

**Cause.** After a switching, a controller relays the zones that its neighbors now have, with a lane for each. A new link could so add a lane. But the code that carries controllers into a grown batch took their lanes to be the same.

**Fix.** The running controllers first take the new relays, as at a switching, and are then carried over. Hosts use the same code when they take in an installed device.

**Test.** `tests/control/test_new_settings.py`.
