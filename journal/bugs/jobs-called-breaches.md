# Batteries with jobs were falsely blamed

Found by the outside check of 0a5b6a60 (rule/silent-job-called-pushing-away and quick-restart-beside-job-unfair). Room for vars was a push, and a 0.2 s restart unfair.

**Cause.** Only sun could make way for vars, and a lapsed command was excused for 1 s.

**Fix.** A job may make way too, and its lapse gets one excuse of 3 s and the settling time.

`tests/audit/test_evidence.py` shows it.
