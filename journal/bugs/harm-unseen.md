# Harm by standby curves and drained jobs was unseen

Found by the outside check of 0a5b6a60 (records/standby-spill-unjudged and drained-job-worse-than-none). A needless spill of 10%, and 0.915 pu, were called kept.

**Cause.** Only groups were judged, and jobs at the charge that control had left.

**Fix.** A zone's curves count as a group, and jobs have the charge that they would have had. Shocks still go by the recorded job, so that it gives no new excuse.

`tests/audit/test_evidence.py` shows it.
