# Which of the audit's allowances for wires and limits go

Outside testing listed four allowances that only the audit's code had.

| allowance | outcome |
|---|---|
| Own set-points escape the rating and the ramp | Gone; see [one ramp](one-ramp.md). |
| One sample under the rating ends an overload | Gone. It takes more than 2 s, as for a spell out of band. A count that drains as fast as it fills was considered and not built: it would join overloads that are 100 s apart, which no promise does. |
| Wires excuse voltage in the first 150 s | Stays, as an open bug. See below. |
| A limit that lapses with its controller is a shock | [Gone](../bugs/a-lapsed-limit-passed-for-weather.md). The run with no control still takes the recorded limit. With the ordered one, a lapse would count as harm, though a roof with no control at all has no limit. The lapse itself is `limit not kept` once the controller runs. |

## Wires in the first 150 s

The promise says both that voltage comes first for those 150 s, and that a device which its wires hold back is at its limit.
[The patch](allowances-for-wires-and-lapsed-limits.patch) counts such a device as at its limit only once the spell has lasted 150 s. It works, and was not kept:

| under the patch | |
|---|---|
| the outside case `verdicts/full-transformers-called-late`, which must pass | 2,559 ticks `late` from 43.8 s to its end at 130 s, where it expects "short of capacity". Customers are at 1.060 pu, and the vars would give 1.027. |
| `tests/audit/test_wires.py` | 3 of 17 fail. They expect that excuse at 20 to 35 s. |

A design can do without the allowance: it overloads its transformers for the first 150 s of a spell. Today's relief takes the vars away at once, so the case and the stricter audit can both hold only once relief lends them. The patch is for that day.

## Barred vars in a conflict

The linear program of a conflict counts vars that full wires bar. That was left, with no attempt. The promise's words have no wires in them, the vars are available for the first 150 s, and a mend would be a new excuse with no run that needs it.
