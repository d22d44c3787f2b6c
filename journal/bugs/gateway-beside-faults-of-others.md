# The gateway with many zones, unreadable lists, dead boxes and guests

Testers found these on real processes, or by reading. Some came from the fixes in gateway-at-its-edges.md and boxes-across-a-silent-tie.md.

| how it showed | cause | fix | test in tests/ |
|---|---|---|---|
| An IEEE 2030.5 control reached the last of 800 zones after 80 to 89 s | Each zone was looked at and ordered alone, 16 at a time | The desk gathers a cell's calls for 50 ms, and each zone returns with its own answer. It now takes 7 s (one run, 3 cores). A call costs 50 ms more, and a gateway has up to 1,024 more threads for each cell | `gateway/test_many_zones.py` |
| After one 404 on the list of programs, the next poll was due in 900 s | The poll no longer failed, and the list's `pollRate` was forgotten | While a list that may have our programs is missing, it polls as often as before, and at least each 10 s | `gateway/test_utility_server.py` |
| An unreadable list of another program, or of another assignment, failed every poll | Only a 404 was tolerated | Any fault there keeps the last list. Another program's controls get 5 s | the same |
| Through one box with a dead box, a resumed limit came back only after a minute | The zone is `partial` for good, and only `good` figures counted | Two partial readings of as many boxes with different limits count too | `gateway/test_slow_and_partial_polls.py` |
| A zone with only guests never got the utility's limit | Its view counted no guest as heard, so the gateway took it for blind, and asked all boxes each second | Guests count there. A zone with no box and no figures is not looked at | `office/test_briefed_switches.py`, `gateway/test_utility_server.py` |
| `orders` through one box on `fsk150` took 90 s, with 4 boxes and 150 zones that had none yet | Each box was asked about each such zone | A box names the other zones that it has to do with, and is asked only about those: 1.1 s. Guests on 0.4.0 name none, so they are asked only when their zone alone is listed | `orders/test_small_zones.py` |
| Overdue figures were `good` if the zone was out of band | The quality followed from the state | The standing names its unsure zones | `gateway/test_overdue_figures.py` |
| MQTT kept `good` figures of a zone that a restarted gateway no longer served | They are retained | It subscribes once, and marks them `unread` | `gateway/test_mqtt.py` |
| A gateway's round took an ended spell from Prometheus on another entry box | A box forgot it at the first round | It keeps it for 150 s, so the alert lasts that much longer | `office/test_recent_spells.py` |
| Enter chose no zone if the search was in another case | An exact comparison | As the search compares | `web/test_room_truths.py` |
| `FairvoltDiskFailing` blamed the entry box | It named the scraped instance | It names the zone | `endless/test_sight.py` |
| `orders` showed "no end" for an order that ran out while a silent box was awaited | It was still obeyed, but had no time left | It shows 0 s left | `orders/test_small_zones.py` |
