# A gateway's failed control could undo a later one

**Found** by `benchmarks/gateway_drill.py`, the first traffic through two gateways, over TLS and through one box.

## A control was signed after it had failed

The entry box was down, and the gateway answered a limit with `DOWNSTREAM_FAIL` after its 30 s. It logged that limit as acknowledged 4.5 s later.
A round that begins before the deadline may end after it, and an order that has just been drafted always gets one more round. A limit is dated when it is drafted, and the latest is in force.
So a master that turns to its second gateway with a deeper limit could get `SUCCESS`, and then have the failed one replace it. That takes no crash, only a slow mesh.

The gateway now drafts nothing after its deadline. A limit that was drafted in time may still arrive late, but its date is then the earlier one.

## A repeat was confirmed although it was already undone

This followed from reading, and `tests/gateway/test_late_controls.py` shows it. A latching off reaches one box, which then falls silent, so it fails. The master latches on again.
The gateway finds its pause in force, repeats it, and three boxes confirm that. When the silent box returns, its end of that pause spreads. A limit of 30%, a failed one of 100% and 30% again went the same way.

| option | verdict |
|---|---|
| A new order for every control | Two gateways would give two, and the later limit would have the earlier one refused as superseded |
| Each gateway remembers its own failures | The next control usually goes to the other gateway, or follows a restart |
| **Repeat only if the whole zone has answered, or the order is younger than `confirm_s`** | Taken. A control takes `confirm_s` to fail, so none can lie between a younger order and now |

A master that keeps latching on beside a silent machine now gets further pauses. At ten the gateway repeats the last, so that one latching off still ends them all.

## What no gateway can mend

DNP3's direct operate has no date. One that waits in the socket of a frozen gateway is carried out when that thaws: in the drill, 16 s late. Select-before-operate expires.

## Plans that no machine had informed

The drill's second seed showed two more. While the entry box was down, a gateway planned from an empty list, and so came to the id of the day's first pause. That had ended, so the pause failed once the box was back. It now lists again until a machine tells its orders.

A box that is still starting answers, but tells no orders. It counted toward "most of the zone", so after a power cut a latching off could be confirmed with the pause in force. Only machines that tell their orders count now.
