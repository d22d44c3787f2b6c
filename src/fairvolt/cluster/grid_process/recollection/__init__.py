"""Gets back from the hosts whatever a grid process has shown them, and its own disk has lost.

A disk cannot tell that it is old. A process that trusted it might grant an epoch twice, or take back a change that was
acknowledged. So after each start it asks all its hosts, and shows a device no measurement until that device is decided.

A host that has run on knows exactly what it was shown, unless another has taken its place meanwhile. A host that has
restarted may have shared the lost disk. The devices of a replaced or restarted host therefore skip every reserved
epoch, and go by the copies of their records, unless the witnesses show that no change is missing.

This is the read phase of a quorum register, as in Paxos. Giving up hosts does not shrink its quorum. A host that goes
on without a quorum is provisional: it commands but begins no change, so nothing hides or replaces what the others hold.

`recollection` drives the parts. `recalled` keeps what each host has told, `attendance` who has yet to tell, `trust`
whose word may lack a change, and `gates` which devices may be measured. `decisions` opens the gates, `inverters` brings
the simulated inverters up to date, and `notices` tells people who is awaited.
"""
