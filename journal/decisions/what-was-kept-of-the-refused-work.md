# What was kept of the refused work

One unsteady test kept a large change off main. Its mends were taken over, and its entries here.

**Left out,** since no mend rests on them: [the watermark](watermark.md), [crews](crews.md), and the quicker [compiler](without-avx-512.md), [solvers](a-tick-s-fixed-cost.md) and radio model. Those entries describe code that main does not have.

**The pause that winds down.** That change let every pause behind own regulators take 3 minutes, and had the audit allow it. The promises give a crossing and 3 s.

| option | outcome |
|---|---|
| as it was | every such pause is late, and the audit hides it |
| no wind-down | the IEEE 8500 peaks at 1.27 pu, [where it had 1.14](local-control.md#when-the-vars-end) |
| no [local control](local-control.md) either | its noon is out of band for 63 s again |
| **a wind-down only where vars backfire** | other feeders pause in time, as in 0a5b6a60. On those like the IEEE 8500 the audit says `order not obeyed` |

Both the late pause and the overshoot after a prompt one, 0.045 pu over no control on a small feeder, are expected failures in `orders/test_wind_down.py`.
