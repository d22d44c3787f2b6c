# A watcher's stand-in was refused after a restart

**Found by** a tester. After a rotation, `alerts` in a folder that had only been given the new `read-token` wrote stand-ins that worked until each machine restarted. `keys` also exited with 0 on a copy that lacked an edition.

**Cause.** A stand-in is signed for the machine's serial number, which came from the folder's old `revocations`. A machine takes its earlier numbers only until it restarts. And `keys` looked only for unknown machines.

**Fix.** If the token is newer than the folder's list, the command asks the machines for theirs, and exits with 3 if none can tell. `keys` compares editions as the other commands do. **Cost:** one call to each machine in that case.

**Tests.** `tests/keys/test_watchers_stand_in.py` and `test_keys_says_that_a_copy_lacks_an_edition`.
