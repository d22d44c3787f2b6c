# Relays were left out of the audit's mesh

Found by the outside check of 0a5b6a60 (records/relay-left-out-of-group and paused-counted-as-absent). One opt-out cut a zone in two, and counted as down.

**Cause.** Members of groups were taken for all who run.

**Fix.** Components and absence go by running controllers.

`tests/audit/test_evidence.py` shows it.
