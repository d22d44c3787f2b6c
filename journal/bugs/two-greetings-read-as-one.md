# Replacing a grid process stopped its whole cell

**Found by** a tester, on real processes, in 4 of 4 runs. It came with this release's joining of datagrams, and was never released. A network card that joins datagrams could have shown it in 0.4.0 too.

**How it showed.** Beside a grid process with `--generation 1`, the hosts and the process itself exited with 2, and saved a placement that never was.

**Cause.** Datagrams with the same header and consecutive serial numbers are read as one train, with their rows joined. Two greetings in a row are such a pair. A greeting left out its trailing zeros, so the second one's generation was read as the first one's placement.

**Fix.** Only rows travel in trains. Greetings, offers and introductions are judged one by one.

**Test.** `tests/cluster/test_wire.py`.
