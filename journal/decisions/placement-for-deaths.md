# Placing controllers for the death of a host

**Problem.** Nine of 99 hosts in a row, dead just before Harrowmere's noon step, left customers out of band for 36 s. Teams of three had
consecutive numbers, so those nine held whole zones. A random tenth often took two of one team, and so two thirds of a zone. And the
devices were dealt out in an order that knew nothing of narrow places in the mesh, of sensors or of beacons.

**What the links allow.** Harrowmere's nearest-neighbor links have 187 radios that each part a zone alone. Some host holds each of them,
so islands can only be made fewer. About a quarter of them pair up as the two ends of one link, and those had better share a host.

## The choice (e0c9414, 52e42c3)

Every wish is a cost for a pair that shares a host, and controllers swap hosts within a patch to lower the sum. Swaps keep the load exact.
Narrow places are not sought by graph theory but by test: lose a host, find the dead radios between two pieces, give them a cost, swap, and
test again. With three hosts on Harrowmere, only cuts of a single radio are left after five tests.

`python benchmarks/placement.py`; first placement, then the new one:

| hosts | dead | islands | unseen, 0.001 pu | no beacon left, % | peers, most |
|---|---|---|---|---|---|
| 3 | one | 80, **49** | 3.5, **2.4** | 6.1, **1.3** | 2, 2 |
| 4 | one | 54, **36** | 2.6, **2.1** | 2.9, **0.4** | 3, 3 |
| 100 | a random tenth | 30, **16** | 2.1, **1.9** | 1.4, **0.4** | 10, 17 |
| 100 | ten in a row | **9**, 14 | 59.7, **1.8** | 0.3, **0** | |
| 100 | a random third | **121**, 131 | 20.9, **3.1** | 7.1, **6.1** | |
| 100 | every third | **77**, 97 | 3.4, **2.8** | 6.2, **5.6** | |
| 1,000 | a random tenth | 27, **22** | 2.1, **1.7** | 1.3, **0.6** | 17, 23 |
| 1,000 | a hundred in a row | **3**, 14 | 63.2, **1.9** | 0.1, 0.1 | |
| 1,000 | every third | **72**, 169 | **3.4**, 3.7 | **6.0**, 6.2 | |

A row used to leave few islands because it left nothing of the zones that it hit. Every third host is a real loss: it was the one pattern for
which teams of three were perfect. I gave it up because racks and random losses happen, and that pattern does not.

With `corridor` as of c7dcbec, on the first 75 s of the noon step, with hosts dead from 5 s before it; the longest spell in s:

| dead | first placement | new |
|---|---|---|
| each of 3 | 3.4, 3.1, 3.2 | 3.2, 3.4, 3.0 |
| two draws of one of 4 | 1.5, 1.4 | 1.4, 1.3 |
| nine of 99 in a row | 36.4 | **1.2** |
| two draws of ten of 99 | **1.4, 1.4** | 3.2, 5.7 |
| 100 of 999 | 1.2 | 1.2 |

So the row is mended, and elsewhere the rule's cover for the dead matters more than the placement. The two random tenths came out worse. Over 100 such draws
without simulating, the worst bus lay 0.0025 pu above its own group's highest sensor, against 0.0035 before, and the hardest-hit zone lost 34% against 51%.
I therefore take those two for chance, but have not shown it. That rule spilled sun needlessly in eight of these nine runs, with either placement, and
broke fairness in three with the new one and none with the first.

## Options and wrong guesses

- **Team size.** At 100 hosts, teams of 4, 5 and 6 left 21, 22 and 18 islands after a random tenth. At 1,000 they left 23, 21 and 21, with at most
  22, 25 and 26 peers. So teams have six hosts, or four where hosts are small. Cutting patches in mid-host gave 25 peers even with four.
- **Repelling alone** stopped at 61 islands for one host of three. Drawing the two ends of a lone link together gave 48.
- **I expected the street's sensors to be the gain.** They were not: dealing in mesh order had already spread them, and with one host dead
  the unseen rise fell by only 0.001 pu. The long spells came from whole zones lost, and from islands that had lost their worst sensor.
- **More trading made it worse.** When every member of a clash moved, each swap's partner started a new clash elsewhere, and a planned mesh
  never came clean in 20 tests. With one move for each clash it was clean after the first, and placing took half the time.
- **Beacons chosen without the placement** would need a third beacon in range of every radio, and so more messages for good. I did not build that.
  The placement knows the beacons instead, which costs a second at 114,000 devices.
- **Backup hosts** are the next four by number, so never the owner's, and now mostly outside its team. They lie in its rack, which the team no longer does.
