# The gateway

**Problem.** No control room could see a fleet or give it an order. A gateway must not become something that control needs, and two must be able to run at once.

## One order from two gateways

| option | verdict |
|---|---|
| A leader among gateways | A new quorum, for a client |
| An id from the time, in buckets | Two commands on either side of an edge are two pauses, and a pause, a resume and a pause in one bucket are one |
| **An id from what the zone holds** | Taken. A gateway lists the zone's orders first. It repeats its own if that is there, and else hashes the ids of the earlier ones. Two that see the same state sign the same order |

A resume ends every pause whose name is a gateway's, so even a doubled pause ends with one command.

## When a DNP3 control is confirmed

The standard lets `SUCCESS` mean "queued", and the library expects that. An operator reads it as "done", so the outstation's thread waits for the acknowledgment, for at most 4 s. It answers no reads meanwhile, which a master that awaits its answer does not send.
It does not wait for the rest of the zone, which for a pause takes up to 6 s more.

**Wrong guess.** With no control provider the library answers "function not supported" and echoes nothing. opendnp3's master then reports the task as a success, with a point that was never operated. So a gateway that only reads has a provider, which says `NOT_SUPPORTED`.

A partly read zone is `ONLINE` with `REFERENCE_ERR`. One box of 300 is nearly always away, so `COMM_LOST` would hide the zone for good, and no flag would pass a short sum off as whole.

## Libraries

| library | upkeep | how it is used |
|---|---|---|
| `py1815` 0.3 | SunSpec's and DER Security's, in pure Python, with conformance runs in its CI by its own account. It calls itself early, and a minor release may break | Pinned to 0.3. One file imports it |
| `yadnp3` | An experimental fork of opendnp3, which ended in 2022 | Only as the independent master in tests |
| `paho-mqtt` 2 | Eclipse's, and the usual one | |
| `py20305` 0.16 | The same makers', and as young | Pinned to 0.16. One file imports it, for its transport, models and responses |

## IEEE 2030.5: order ahead

The library has an engine that keeps the schedule and calls a connector when an event starts. The gateway would then have to be alive at that moment, and each start would wait for an acknowledgment.
So the gateway cuts the schedule into times that have one winner each, and gives those as limits with later starts. Each turn compares them with what the zone holds, gives what is missing, and only then ends what is left over.

- Two limits that follow each other are timed by different rounds, so a tenth of a second could lie between them, and roofs would be let go. Each lasts half a second longer.
- To give a running limit anew would undo a person's emergency limit within a minute. So one that somebody else has overridden since it began is left, and the server is told.
- An order that a zone merely lists may be on one disk. A gateway that has just started repeats each, and responds only then.

**Against a real server.** BSGIP's envoy 1.8.3 on PostgreSQL, once by hand, with 60 devices on three hosts. Its default of 1,500 W and two export limits of 15 s each became 30%, 80% and 40% of 5 kW.
The changes came 0.1, 0.1 and 0.5 s after their times. It stored received, started and completed for both, and the readings.
