# Answers about switches and orders that were not true

Found by freezing some of four real hosts while commands were given.

- **`switch` was acknowledged on one disk**, so the loss of that disk could lose it. It now takes the rounds and the count of an order: `operator/spreading.py`.
  Each host also dated a request on arrival, so one that had waited at a frozen host could outrank a later one. Two tries did not show that, but the sender now fixes the version once.
- **A pause was acknowledged, and in force on 0 of 14.** Its id had been resumed, which the only host that answered at first had missed. The others then counted the end as the pause being saved. It is now refused.
- **`resume` was refused, with "In force: nothing"**, on the word of one host that had missed the pause. That now takes three machines, and is otherwise "try again".
- **Four switched devices on a silent host were missing** from those that may hold a curve. Nobody that answers knows them for sure, so the answer says that its lists leave them out.
- **A roof that was installed into a paused zone absorbed vars**, on a cluster from 3a68a72. Those shares have no `mapped_as`, so it copied the facts of device 0 and not of its neighbor.
- **A rolling audit took a pause whose id had been swept for the old one**, since each period replays all orders at once.
- **`status --summary` exited with 0** 40 s into a spell of 31 devices, because a restart of the grid process had reset its clock. To carry the clock over the gap would not help a host that restarts.
  So a spell whose start nobody saw makes its zone `unseen`.
