# Stopping a run as a service left its secrets in the record

**Found by** the outside check of 0a5b6a60: `clients/service-stop-leaves-secrets`. After SIGTERM to every process of `run`, the record still held `operator-key`, tokens and credentials.

**Cause.** Only a child shell removed them, and it died of the same signal.

**Fix.** It ignores TERM, HUP and INT, and the launcher runs it again if it was killed. It also removes tokens' drafts, and credentials that were set aside as damaged.
For SIGKILL to both, see [a power cut](a-power-cut-left-secrets.md). **Cost:** none.

**Test.** `tests/keys/test_secrets_on_disk.py`.
