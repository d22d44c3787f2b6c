# Taps that started at rest in another weather

**How it showed.** A feeder whose load, sun or source followed a profile from the start began with its taps where the scenario's `load`, `solar` and `source_pu` would leave them.
A source profile of 1.09 pu gave 25 s out of band that no real feeder would have had. Every `day/` with shapes began under the load of homes.

**Cause.** The network came to rest in those three keys, and never looked at the events.

**Fix.** It rests in the first tick of the profiles that begin with the run. Any other event at 0 s is still a change. Older records keep their taps, and their verdicts in two that were checked.

**Test.** `tests/opendss/test_opening.py`.
