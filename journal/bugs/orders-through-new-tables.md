# New tables dropped pauses and switch states

**Found by** the outside check of 0a5b6a60: `upkeep/prepare-misses-orders-in-outage`, `upkeep/prepare-after-the-end-drops-pause`, `upkeep/pause-after-prepare-is-lost`, `upkeep/renamed-zone-forgets-switches` and `boxes/prepare-again-drops-pause`.

**Cause.** Facts name zones by number, and a renamed zone got a new one. `prepare` took a controller that was not running for one without orders, asked only once, and never asked boxes.

**Fix.**
- A new name takes the number of the vanished zone that gives it most devices (`cluster/zone_changes.py`).
- Member regulators' zone moves behind any new one, since they obey the pauses of those before it.
- `prepare` asks the zone's machines, and not the devices that move.
- A controller notes its home zone with its first pause. If it starts in another, it stays under the pauses that it holds of the old one, and goes on asking for their ends (`orders/inheritance.py`). That covers a pause between `prepare` and the restart.
- A switch's state gains the zones that the new map gives it. Its version stays, since one more could outrank a later move; the longer list of zones wins by itself.

| option for a pause after `prepare` | why not |
|---|---|
| refuse it | a crew cannot wait for a fleet's restarts |
| give it to both zones | it pauses a feeder that nobody named |
| the former zone in each device's settings | it cannot tell a pause from before its restart from a later one |
| a shared fact for each moved device | thousands of facts on each controller |

**Left open.** The note is on one disk, so such a late pause is lost with it.

**Tests.** `tests/orders/test_new_tables.py`.
