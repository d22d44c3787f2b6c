# A switch rebuilt all of a host's controllers

**Found by** a run of `storm:150000` on separate machines, which could not keep real time.

**Cause.** A change of any relay built the whole batch anew. Any other change of settings copied and compared all of them three times, which is 9 MB each. All of it came before the tick's commands.

**Fix.** Only the rows concerned are built, and a real host does that after its commands have left. [The decision](../decisions/a-hosts-tick.md) has the figures.
A new batch with a wider table than the old one also raised a `ValueError`, which is mended.

**Tests.** `tests/control/test_new_settings.py` counts the lanes that are built, and compares seeded histories of zones and relays with new batches. `tests/switching/test_following.py` has the real host's turn.
