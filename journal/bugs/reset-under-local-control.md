# A reset threw the IEEE 8500 to 1.16 pu

**How it showed.** With all boxes, own regulators and real meters, an hour of broken cloud peaked twice at 1.15 pu or more. IEEE 1547 alone peaks at 1.091.

**Cause.** The zone had given up, so each device held its own bus. A bus that stayed out then raised the common ratio to -0.9, which took over each device's own push.
That put the far end low, the high side was reset, and every device followed the common ratio to 0 at once, with the taps still wound against those vars.

**Fix.** Under local control, what a reset takes from the common ratio becomes the device's own push, and goes as its bus has room.

| seed 4711, 11 to 12 h | highest pu | bus-seconds | sun lost |
|---|---|---|---|
| before | 1.161 | 57,074 | 7.4% |
| every fall of the common ratio is kept | 1.069 | 15,708 | 5.6% |
| **only a sudden one** | 1.074 | 24,922 | 5.6% |

Each is one run, and the last two also have the gradual hand-over and the guard that yields. Keeping every fall left more devices acting in short silences, which took a noon of that feeder just over the 0.1% that silence may excuse.
