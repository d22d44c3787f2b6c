# A neighbor's restart called for an operator

**Found by** the inventory of known issues, as K64.

**How it showed.** A box with one neighbor had lost its inverter for a while, and that neighbor's process was down for over 10 s. The box then commanded nothing until it was restarted.

**Cause.** Nothing showed that the neighbor's disk was its latest, and an old one could have forgotten a replacement of the box.

**Fix.** [The neighbor vouches for its disk](../decisions/a-witness-vouches-for-its-disk.md) by a note that lasts until its machine boots. The wait remains after a boot or a lost disk.

**Tests.** `tests/durable/test_vouching_witness.py`.
