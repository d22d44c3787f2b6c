# A box took a new cluster's settings on new data, and lost its derating

**Found by** outside testing (K10 in the inventory).

**Cause.** `prepare --agents` [cannot tell silent boxes from new ones](prepare-beside-running-boxes.md). A box refused the new file only on its old data, and a file in another folder gets new data.

**Fix.** The box is the one machine that knows. It notes where its data is, under its device's name and its inverter's address, and refuses new data of another cluster while the old is there. Inverters on loopback are left out, since rehearsals share those addresses.

**Cost.** After `prepare --new`, each box's earlier data must be removed, wherever the new file is put.

**Test.** `durable/test_second_cluster.py`. `prepare` itself still exits with 0, and keeps its expected failure.
