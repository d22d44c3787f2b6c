"""Each device's durable record: a single-writer register, whose writer is the latest start of its controller.

On hosts it is primary-backup replication, with epochs as fencing tokens. The inverter is the fence and the commit
point, as the master is in Vertical Paxos. A real inverter can be neither, so on agents it is Multi-Paxos: an epoch is
the ballot, witnesses are the acceptors, a claim is phase 1 and a copy is phase 2.
docs/durability.md has the invariants.
"""
