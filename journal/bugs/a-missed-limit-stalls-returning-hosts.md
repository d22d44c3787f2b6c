# Hosts that returned after a missed limit stalled their whole cell

**Found by** a drill on 25 machines: 7 of 20 hosts lost power, and every zone got a limit meanwhile. For 9 s after their return, 20 to 90% of their cells' commands were late. A returning host's step took up to 970 ms, and a survivor's 120.

A returning host's store soon has the limit, and hands it to the controllers in spare time. Until then their digests differ from their neighbors', so the mesh tells them by radio. On a shared channel some hundred controllers hear each letter, and the interpreter reads it for each. Each that learns it tells it on.
That left no spare time, so the handing went at its slowest pace, which takes 8 s. A quick machine never tips into this: with a core for each host, only one second had late commands.

On a real host, a controller that is being handed facts now reads only news of the wires from the radio. Its orders come from the store meanwhile, pauses first, and a digest that still differs afterwards makes it ask.

Five hosts of 7,500 and their grid process ran on two cores, and two of the hosts missed a limit. These are two runs each, side by side:

| | before | after |
|---|---|---|
| measurements answered in the worst second | 12 and 26% | 68 and 62% |
| seconds with over 10% of commands late | 12 and 10 | 7 and 9 |

So it is mended only in part. The survivors still read what their neighbors tell, and the radio model still carries each letter in the interpreter. The drill was not repeated.

## The survivors

A profile of a survivor showed where its time went. An order needs several letters, and each controller in earshot put those together again, although it held the order. Now the first to do so notes the order under its checksum, and the others only look it up.

| of a survivor's samples, one run each on a crowded machine | before | after |
|---|---|---|
| reading letters about facts | 36% | 18% |
| the radio model | 15% | 21% |

The cell was still late for about 10 s in both runs, so this does not mend it. The letters go on until the returning hosts have handed the order to all their controllers.

## Handing out faster

A host with no spare time hands an order to all its controllers within 80 ticks. I tried fewer, in the same set-up, with two runs side by side on a crowded machine. The figures are seconds' worth of late commands after the hosts' return.

| ticks | with those | with 80, beside it |
|---|---|---|
| 15 | 8.9 and 2.7 | 5.3 and 3.3 |
| 40 | 1.3 | 4.5 |

With 15 the stall is deeper, and no shorter overall. 40 may help, but one run is within the spread of the others, and it doubles what every large order takes from each tick of a busy host. It stays at 80.

**Test:** `facts/test_supplied_controllers.py`.
