# A key change that failed spoiled the credentials of hosts on 0.3.0

**Found** by outside testing: `office/failed-key-change-spoils-credentials`.

**How it showed.** After "not replaced", every credential that the folder wrote was unreadable to those hosts.

**Cause.** The new key was appointed before any machine was asked, and each later credential named it.

**Fix.** Nothing is appointed until every machine has answered, and has shown that its release can change keys. A folder that 0.4.0 has left in that state is mended by upgrading the hosts.

**Test.** `tests/keys/test_replaced_key.py`.
