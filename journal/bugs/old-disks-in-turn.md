# Old disks in turn lost a change

**How it showed.** Hosts were put back on backups one after the other, each as soon as the last one's devices were back. A retirement was then on no disk.

**Cause.** Only a host on an empty disk announced its loss. After an old one, copies came back with the periodic checks, up to 90 s later.

**Fix.** A host announces every restart, to those that it backs up and to its neighbors' hosts, and repeats that until each has answered. Before, a partition of 3 s hid an empty disk too.

**Cost.** At each restart, four hosts send it one copy for each changed device and each page of ids. It writes only those that it lacks.

**Test.** `tests/durable/test_old_disks.py`.
