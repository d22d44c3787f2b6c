# A true answer of zeros was taken for a fault

**Found** by the outside check of 0a5b6a60: pause-lifts-cut-on-zeros and resume-burns-writes-no-curve. A pause put a curve's head back to zeros. Reads of it then failed, a cut lapsed, and all spare writes were charged without one being sent.

**Cause.** Any span that had once been other than zero was refused when it was all zeros.

**Fix.** Reads include the model's id, which is never 0. Where a span cannot reach it, zeros are believed if they come before and after a sound read of the head. Only writes that were sent are charged.

**Cost.** Two more requests when a distant span first turns to zeros.

**Test.** `tests/agent/test_held_cuts.py`.
