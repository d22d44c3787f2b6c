# A watcher's stand-in missed a reissue

**Found by** a tester, at 633d5eda. After a host was revoked and reissued, `alerts` in a watcher's folder exited with 0, and the replacement answered its stand-in with 401.

**Cause.** It asked the machines for their lists only if the token was newer than the folder's. A reissue changes no token.

**Fix.** It always asks the machines for which it signs.

**Cost.** `alerts` and `token --at` wait up to 3 s for a silent machine, and then go by the lists that they have. So `token --at` in such a folder must be repeated once the replacement is up.

**Test.** `tests/keys/test_watchers_stand_in.py`.
