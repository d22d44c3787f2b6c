# A bus's name could still load a library or write a file

**How it showed.** With `bus1=(mid.1 debugtrace=yes)` and `Set ReduceOption=Laterals`, `Reduce` made a generator write its trace file.
With `bus1=(x.1 usermodel=absent)`, `Obfuscate` had OpenDSS try to load that library.

**Cause.** Our quotes kept the value whole, but both commands paste a bus into an edit of their own, and parse it again.

**Fix.** `Obfuscate` changes no voltage, and is skipped. `Reduce` and a meter's `action=reduce` are refused if any terminal's bus
holds a delimiter. The buses are asked of OpenDSS, since a script can also set one through `@result`.
`Remove` and `Reconductor` paste too, but only into a load, a line or a transformer, which have no harmful property.

**Test.** `tests/opendss/test_hostile_scripts.py`, the tests on pasting.

**What failed.** Looking at each element made another one active, so `energymeter.m.action=reduce` went to the wrong element. A meter is now edited by name.
