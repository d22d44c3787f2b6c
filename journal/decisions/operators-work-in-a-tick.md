# The operators' work in a tick

**The problem.** Lists had 25 ms of a tick and one queue, and questions about one zone had no limit at all.

**The choice.** All orders and all reading are jobs in `host/api_work.py`. They get what the tick can spare: pauses, then other orders, then readers.
An order's first round only asks, but it has an empty `signed`, which takes a token that may change. So it ranks above readers with no new field.

| part | why |
|---|---|
| Jobs of a rank take turns, step by step | Each caller gets bytes within a tick or two, so none takes the host for silent. |
| A step that overruns is paid for by later ticks | One answer about 8,000 devices cannot be cut short. The debt is at most 0.2 s: at first it had no bound, and a tester saw that a freeze of 60 s within a step would hold up pauses for minutes. |
| Equal questions share one answer, if it has not been begun | It is no older than any of them. 120 clients cost what one does. |
| The JSON is written in the step | On the callers' threads it would take the interpreter from control, uncounted. |
| A long list is sent as it is written | It needs no deadline, and a broken connection shows that nobody awaits it. |

| option | why not |
|---|---|
| Let a late caller join a list that is under way | `status --all` could miss a pause that was acknowledged before it. |
| Pages of devices | A new exchange, and earlier commands would not use it. |
| Turn readers away beyond a few | A gateway reads before it pauses. |

Measured once each, on three cores:

| | before | after |
|---|---|---|
| a pause of three zones beside three loops of `status --all` | fails after 30 s | 2 s |
| seconds with no command, with 120 clients on a zone of 24,000 | 8.6 | 0, with 4,143 requests in 20 s |
| `status --all` of 11,400 devices with 16 limits | fails after 45 s | 6 s |

The figures before are those of the outside testing. **Left:** a caller reads 64 MB of an answer at most, which 7,500 devices pass with about 70 orders each.
