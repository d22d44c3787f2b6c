# A tick across machines

## The question

Every earlier run on separate machines that kept time had each cell on one machine, so that a tick's traffic stayed on loopback. Outside testing gave each process a machine of its own, and over 90% of commands were late.
One machine cannot show what a network's queues and a tunnel's cores do.

**With 150,000 devices, real meters on `fsk150`, 20 hosts and 4 grid processes each on its own machine, and an MTU of 1,500: where does a tick's time go, before and after only changes are sent?
And do spells stay under 5 s, with a pause in 5 s and nothing lost, while a third of the hosts lose power at the sun's step beside a busy operator?**

That takes 25 machines: 20 of 2 cores, 4 of 4 and one of 8 for the operator.

## The question for more machines

**Do the brief's 1,000 hosts keep real time and lose nothing with an operator at work, in four cells and in the one cell of an upgraded cluster? And do 750,000 devices, now that a tick is lighter?**

A thousand hosts need about 150 GB, which one machine lacks. They fit on 16 machines of 8 cores, beside four of 4 for the grid processes and one of 8 for the operator. Ten of those 16 take a cell of the 750,000 each.
