# A hole at the end of a month or run was unseen

Found by the outside check of 0a5b6a60 (records/hole-at-end-called-kept). `check` exited with 0.

**Cause.** A hole counted only where ticks followed it.

**Fix.** It counts in the month where it begins, and a recorder whose disk failed stores `reached_ticks` in run.json.

`tests/endless/test_seams.py` shows it.
