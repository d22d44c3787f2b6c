# Every 400 s, a zone that had given up threw its customers to 1.07 pu

**How it showed.** On the IEEE 8500 with all boxes, 600 buses left the band for seconds about every seven minutes, and up to 30% of one phase's sun then went for minutes. My first guess was a capacitor that hunts. No stepper had moved.

**Cause.** A bus that local control cannot hold may raise the common ratio for 300 s. When that lapsed, the plan fell by 0.06 a second, and every device with no push of its own fell with it.
The taps had answered those vars. The rise then made the same bus ask again, so the cycle fed itself. [The earlier mend](reset-under-local-control.md) kept only falls of 0.5 a second.

**Fix.** A device keeps any fall of over 0.01 a second as its own push.

Keeping every fall again took one noon of the 8500 just over the 0.1% that silence may excuse. That figure is a draw: on another seed it is 0.136% with or without this change.
With the threshold that noon is as it was, tick for tick. With every fall kept, the half hour from 11 h had no such peak, 13,940 bus-seconds and a loss of 5.5% of the sun.
