# A long run's report lost its early islands

**Found** by a tester: after 250 later crashes, a radio cut of 100 s showed as one island with a spread of 0.80, where the audit had two fair ones.

**Cause.** The series kept every device's group at each change, and dropped every second entry past 400.

**Fix.** It keeps only what changed, and drops nothing. A higher limit would only have moved the fault. The series has format 3 and rolling findings format 2; earlier ones are converted as they are read.

**Test.** `test_an_early_cut_keeps_its_islands_through_hundreds_of_later_changes`.

**What it broke.** The reader first left format 2 out, so the last release's records had no report. A tester found that before any release, and `tests/record/written_by_0a5b6a60` now guards it.
