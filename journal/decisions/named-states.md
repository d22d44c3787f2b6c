# Named states, typed messages, and one meaning for each word

**Problem.** A newcomer could not tell what the grid process's recollection was waiting for: one class had some 40 attributes, and a device's state hid in three magic ticks.
Fields carried other things than their names said, five words had several meanings each, and many comments were fragments with no noun.
No behavior, byte on the wire or stored format was to change.

## The recollection

| option | verdict |
|---|---|
| One enum for each host, as etcd's `Progress` has | Rejected. A host may be short, provisional and stopping at once, so the enum would need a member for each combination. And the decisions are differences of sets, over up to a thousand hosts. |
| **A class for each job, with an enum only where the states exclude each other** | Chosen. |

| class | job | states |
|---|---|---|
| `Recalled` | the rows that each host has sent | |
| `Attendance` | who has yet to tell, and whether the others are enough | awaited, given up, told |
| `Trust` | whose word may lack a change | separate sets, each with its invariant |
| `Gates` | which devices may be measured | `UNDECIDED`, `COPY_TAKEN`, `SAVING`, `OPEN` |
| `Decisions` | chooses each device's last version | |
| `Inverters` | raises the simulated inverters to what the hosts know | |
| `Notices` | says who is awaited | |

The price is length: 866 lines in place of 531, much of it imports and constructors. `Decisions` takes nine collaborators, which shows how much a decision really rests on.

## Typed messages

- A witness's nonce, memory and view are a `Testimony`. A `Claim`, a `LastWord` and a `ViewOffer` each encode and decode themselves, in `registry/witness_messages.py`.
- The header's field `committed` had five meanings. It is now `detail`, and is read through a property or a type for each.
- A claim and a view were false records. On a disk they still pass a record's check, since that is a stored format. Only `wrapped` and `unwrapped` know it.
- Orders had already left `still_ticks`. An inverter's curve digest still lies there, and is read by `shown_curves`. A field of its own would change the wire.

## Words

| word | keeps the meaning | its other meanings are now |
|---|---|---|
| lane | a controller's part in one zone or section | a pair of hosts' *allotment* of epochs |
| mark | a date in the corridor's plan | a fact's *checksum*; a grid process's *start line*; a request `as_refused`; a setting that is `overwritten` |
| record | what a run writes | `DeviceRecord` |
| cut | a partition, as in a scenario's events | a *derate* of a rating |
| tally | the witnesses' sum of a host's versions | a mesh's `Subtotal`; a year's `Counts` |

Two second meanings stay, because they are stored: a box's `order_mark`, and the audit's class `Tally`, whose name is in every rolling record.
Words in their everyday sense stay too, such as a power cut or a decimal mark.

## Proof

Each comparison ran the same inputs on 12c210f0 and on the changed code.

| what was hashed | on | result |
|---|---|---|
| every datagram, measurement and wait of the grid process, and its doubts at each tick | the 230 tests that run the grid's fault schedules | the same |
| every packed message and every write of the registry, 141,196 in all | 24 schedules of agents and 8 of hosts | the same |
| `benchmarks/fingerprint.py` | 16 scenarios | the same |

The registry's hashes differed at first. They also differed between two runs of the old code, until the system's random bytes and Python's hash seed were fixed.

One slip got past the hashes. A witness read its own disk through `newest`, which gives the same answer as the helper that it had called before.
A test puts a false `newest` in place, and so failed. The call was put back.

For the comments, the syntax trees without docstrings were compared.

## What was left

- **`stretches._NoBoxes` and the audit's `NoControl`** are no twins. One is a cluster that answers nothing, in two one-line methods. The other replays a record's ratings on a grid of its own.
- **`Backlog.step`** still treats limits apart. Any general rule would change the pace of other orders or of limits.
- **Repeated code.** Of the 25 likeliest pairs in the source, none was the same logic twice. They are signatures, imports and lists of fields, and a triangular solve beside its transpose.
- **Dead code.** Vulture found none but callbacks of libraries, and two functions that only tests and benchmarks call.
- **Import circles.** `commissioning` had none left, and the one in `grid` is gone. Two remain, in `control/orders` and in `operator`. Only annotations, or an import inside a function, close them.
- **Code for older programs.** Nearly every mention of an earlier release is about stored data. A few lines let machines of two releases talk, as in `polls.py` and `generations.py`. They stay, since a fleet is upgraded one box at a time.
- **Long files.** `agent/driver.py`, `control/node.py` and `grid_process/main.py` have 600 to 700 lines each, and more than one job.
- **Comments** in most of the corridor's stages, and docstrings of compiled functions, were not rewritten.
