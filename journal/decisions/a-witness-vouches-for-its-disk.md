# A box's only witness vouches for its disk (K64)

A box whose command had lapsed waited for a restart by hand if its only neighbor restarted after 10 s of silence. An upgrade of that neighbor at night was enough, while the inverter slept.
The neighbor might have come back on an old disk, and so have forgotten a replacement of the box. `test_replaced_boxes.py` shows that no disk and no inverter tells those two histories apart.

## What was chosen

Something outside the disk can. Each box keeps a note like that of a [grid process](running-on.md), which lasts until its machine boots. It names the box's last three starts, and has a digest of the highest epoch of each device that they began to store. It is written before the disk, and only when an epoch rises.

A box with one witness names in each poll the start of that witness on which it last relied. The witness sets a flag if its note has that start, and its disk has the note's epochs.
The witness then knows every epoch that the named start would know if it had only been frozen, and the box already took the word of a frozen one. The flag is used for that alone, so no quorum changes.

The cost is 5 bytes in such a poll and in its answer. An earlier release repeats the longer question and sets no flag, so the box waits as before. It never gets the flag, since it never asks.

## What was rejected

- Deriving a start's nonce from the one before needs no new bytes. But a container that is restored with its temporary folder would then repeat a nonce, and every quorum would miss that restart.
- Letting such a start count as caught up would change every quorum. It would not help K65, whose loss of power boots the machines.
- A flag that names no start would let a witness vouch that was itself replaced (`test_nor_if_the_witness_that_returns_was_replaced_itself`).

## Results

Two real agents, with one's inverter away while the other was down for 12 s, one run each. With the note, the box commanded 1.5 s after its inverter returned. With the note removed, it asked for a restart.

With notes on, 111 fresh fault schedules passed, of which 38 were on pairs.

## What is left

The box still waits if that neighbor's machine boots, if it loses its disk, or if it restarts more than three times unheard.
A restore that brings back the note with the disk, and without a boot, deceives the box. So does a note that could be neither written nor removed, if the disk is later restored to just that state. Either takes a replaced box that still runs.
