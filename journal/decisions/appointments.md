# Answering a tap at an agreed instant: tried, and not taken

**Causes of unfairness.** Of `feeders` 640000 to 640159 with own regulators, 32 were unfair. In most, a tap or a capacitor put a bus out and it claimed the present, or a strong zone gave up although its common ratio held the band.
A tap is no shock, so fairness stays due, and the plan needs two to three crossings.

**The design.** A bus near its limit names an instant one crossing ahead, and the whole zone raises its ratio then. Four such instants merge by maximum, in 16 more bytes of a frame.
A bus that is out waits for that, for up to 6.5 s of a minute. A zone gives up only once a bus can wait no longer.

| before, after | N | unfair | voltage | a crash 0.01 pu over no control | bus-seconds |
|---|---|---|---|---|---|
| in every zone, on the seeds that guided it | 160 | 32, 20 | 7, 7 | 33, 33 | 10,309, 10,456 |
| the same, from 641000 | 61 | 11, 8 | 0, 2 | 8, 9 | 2,034, 2,469 |
| only in zones that answer in 5 s, from 641000 | 106 | 20, 19 | 1, 2 | 20, 21 | 4,549, 5,167 |
| the same, `feeders+hardware` from 642000 | 30 | 9, 8 | 2, 4 | 5, 5 | 2,069, 2,276 |

**Why not.** It bought little fairness on fresh seeds, and paid in voltage.
- Each tap of a train costs a crossing out of band, so four of them use up the minute's 10 s.
- To give up later is harm: the crash of 641116 went from 0.079 to 0.133 pu over no control.
- In wide zones the steps overshot, and wound up more taps.
- In the reserve buses ride within 0.001 pu of the limit, and spend their time to wait on nothing.

111063 kept every promise under two drafts, and was unfair for 1 to 307 ticks under the others. So some design can keep it, but this one does so only by chance.
Appointments with the old rule for giving up were not measured.
