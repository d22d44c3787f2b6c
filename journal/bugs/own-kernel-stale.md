# One's own kernel ran stale code

**Found by** the outside check of 0a5b6a60, `lasting/own-kernel-runs-stale`.

**How it showed.** After `tuning.GAIN` was edited, `simulate` gave the old result.

**Cause.** The digest followed attributes only of fairvolt's modules, while Numba freezes those of any.

**Fix.** It follows all modules but NumPy, Numba and the standard library, through packages and closures, and into plain functions such as those of `register_jitable`.

**Tests.** `compiled/test_own_modules.py`.
