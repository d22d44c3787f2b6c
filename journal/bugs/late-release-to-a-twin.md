# A replaced box ended its replacement's command

A retired box ran on in an island and was replaced. A late copy of a `release`, which the replacement had long carried out, made it hand back the inverter that the replacement now drove.

An island obeys a release before it is stored, so that an operator can always stop it. I had thought that the twin must therefore obey too. But only a box that commands has anything to stop,
and while it commands, no replacement does. Any other now hands back once the release is stored, which a replaced box cannot do.

A box that has let go would also hand back again each time that its save timed out. After 8 s without storing the release it now asks its witnesses, and writes nothing until they answer.

The price: in an island, a retired box's revert timers are put back only when the radio is.

Tests: the last three of `tests/durable/test_replaced_boxes.py`.
