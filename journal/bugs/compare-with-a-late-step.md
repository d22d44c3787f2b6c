# `compare` judged a spell that the end had cut short

**How it showed.** With a step in the sun 1.5 s before the end, every rule was fair "never", and the band "also held" under `none`.

**Cause.** The table ignored the summary's `settling`, and knew that buses were out at the end only from a verdict, which takes 10 s.

**Fix.** The summary has `buses_out_at_end`. Such a row does not hold the band, and the conclusion says that it is too soon to tell.

**Test.** `tests/web/test_one_figure.py`, first test.
