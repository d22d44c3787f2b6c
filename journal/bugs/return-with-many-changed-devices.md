# A host that returned with many changed devices stood still

**Found by** a run on separate machines, where ticks after a return took up to 850 ms.

**How it showed.** In a replay of a host with 5,450 changed devices, one tick took 960 ms, and 31 took over 100.

**Causes.** Each changed device got its `RecordOwner` in the first tick. All of them then checked their copies by radio within 3 s, and so did the changed devices of all peers. Four peers sent 200 copies each in every tick.

**Fix.**

- Beyond 50 on a host, a record that is found on its own disk goes straight into the arrays. Its owner is made when it is first needed.
- Checks that fall due together are spread out, at 15 a tick and over 90 s at most. Those that find no room on the radio go into the hosts' lists.
- A peer sends 100 copies a tick.

The worst tick then took 71 ms, and no other took over 50. The tests of `tests/durable` that drive hosts in virtual time also passed with every record resting.

**Cost.** With 7,500 changed devices, a backup host that has lost its disk has its copies after 7.5 s, where it took 3.8. Neighbors' copies take up to 75 s.

**Left.** If a grid process forgets all epochs, the owners are still made in one tick.

**Test.** `tests/durable/test_many_changed_devices.py`
