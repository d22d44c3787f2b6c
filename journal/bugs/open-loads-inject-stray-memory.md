# An open load injected whatever memory held

**How it showed.** CI found it: one case of `tests/opendss/test_as_written.py` failed once, 2e13 pu off, after it had passed many times. The side that was off was the reference, OpenDSS on the same file.
With `MALLOC_PERTURB_=190`, by which glibc fills the memory that it hands out, it fails each time.

**Cause.** For a load with an open conductor, OpenDSS works out a current into a scratch buffer, and then injects another one: the load's last current, or memory that was never written if the load was opened before any solution.
That memory usually reads as next to zero. fairvolt rewires such loads before its own solutions, but a script's own `Solve` or `AllocateLoads` comes earlier.
So it was a wrong answer too: with filled memory, a tap that the script locks after `Open` and `Solve` stood at 0.9 in place of 1.08.

**Fix.** Once a script has opened a load, each of its solutions is preceded by `clear_currents_of_opened`, which has OpenDSS work out those loads' currents at no voltage. It costs such a script one more build of the matrix for each solution.
The four cases with an open load keep their scripts and their limit. Their reference first solves with the load as an impedance, which leaves a last current of zero.

**Test.** `tests/opendss/test_open_loads.py`, with filled memory. All four cases fail without the fix.

**Left as it is.** A load that is opened after a solution keeps its last current in the script's later solutions, as in OpenDSS itself and alike in each run. A tap that the script then locks is where OpenDSS leaves it.

**What failed.** Repeating the case with a heap that other feeders had used: it did not finish in ten minutes.
