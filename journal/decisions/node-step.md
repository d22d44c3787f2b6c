# One pure step, and the layout around it

**Problem.** `Node` did no I/O, but it built its own radio simulator and fault injector, and its tick was six calls in a fixed order with
the disk written in between. Nothing could step a controller without a scenario's radio settings, and a real host could not leave the model out.
The tree showed it: `launch` was 3,100 lines with ten jobs, and five pairs of packages imported each other.

## The step

| layer | file | adds |
|---|---|---|
| `Node` | `control/node.py` | nothing: time, measurements, frames and finished writes in; writes, commands, frames and answers out |
| `HostedNode` | `host/hosted_node.py` | a radio, modelled or direct, and a disk |
| `ScriptedNode` | `host/scripted_node.py` | the radio model and the scenario's crashes, pauses and wrong clocks |

The options were weighed by argument; only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| What must be saved before what may be sent? | The caller syncs the writes, then sends, as with etcd's `Ready` | Rejected: one slow sync would hold up every command of the host. |
| | The node holds back what depends on a write until a later step reports it synced | Chosen. No order of the caller's can be wrong. |
| Requests | An input of the step | Rejected: with the grid down there are no steps, so "try again" would wait for a timeout. |
| | `submit`, which returns what it can answer at once | Chosen. |
| A scripted pause | The node skips paused rows | Rejected: every rule would need a mask. |
| | The wrapper saves those rows, and restores them on waking | Chosen, as before, but now outside the node. |

One order had to change. The radio delivered after the node had learnt which rows were fenced, and now delivers before. The node
drops what reached a row that it has just found fenced.

## The layout

Imports run one way: tables and physics, then control, then the I/O around it, then whatever launches runs. A folder is a job, so
prefixes such as `process_*` and `unbalanced_*` became folders. `launch` keeps only studies, because `fairvolt.launch.campaign` is a documented
name and we wanted no forwarding modules.

## Nothing changed

`python benchmarks/fingerprint.py SCENARIO` gave these hashes at 870f34c, after the files were moved (a092a54), and with the pure step on top of that.

| scenario | commands | frames | summary |
|---|---|---|---|
| `big-zone` | c59e7fd8a3fa | 39844e484229 | fe416422efd6 |
| `cloud` | d75e7dead041 | 2b2946b45c5e | ea9b874a4d86 |
| `crashes` | 129475b921d0 | 42bab63262b0 | c1bbfe0b4f4a |
| `noon` | 7bfdadb800a1 | f2defb29c8d8 | 0272c21e001a |
| `short` | b0f9c7f96717 | b03db7b62dba | cbc25dab4b0a |
| `split` | b21bcf6da725 | 554a78f1fb29 | d27a8eaded9b |

The last was measured before that commit was rebased over changes of behavior, so later commits hash otherwise.

## One server and one log

The dashboard and the APIs each had a server, and only the APIs' bounded a request's total time and size. `serving.py` now has that one, on
`http.server`. A framework would have been one more import on every host, for five routes. The log is `logging` with one JSON handler, so a disk error,
a warning or a failed thread takes the same path as an event.
