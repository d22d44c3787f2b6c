# An agent wrote to the old addresses of a map that had moved

**Found** by the outside check of 0a5b6a60: moved-map-makes-command-endless. After a switch from float to integer models, a disable landed on the battery's revert timer, and the command ran past the floor.

**Cause.** Addresses were those of the last scan, and only model 1, which never moves, was checked.

**Fix.** A read begins at its model's id and length. A write needs that head to have been seen on the same TCP connection, including one that pymodbus made again by itself. A head that differs twice stops all access until a new scan. A check only at each new connection was rejected: it misses a map that moves behind a gateway, and costs requests where this costs only bytes.

**Cost.** Longer reads, and one more request before the first write on a connection.

**Test.** `tests/agent/test_moved_map.py`.
