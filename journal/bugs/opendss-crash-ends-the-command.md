# A crash of OpenDSS ended the command without a word

**How it showed.** `New EnergyMeter.m Line.a action=reduce` killed `import`, `replay` and `hosting --jobs 1` by SIGSEGV, and left the scratch folder.

**Cause.** OpenDSS ran in the command's own process.

**Fix.** `opendss/apart.py` does the work in a forked process, which notes each script line in shared memory. The command then names
the line and exits with 2; `hosting` keeps its answer, unconfirmed. A trial run of the script beforehand would have doubled the reading, and missed later crashes.

**Test.** `tests/opendss/test_crashes.py`.
