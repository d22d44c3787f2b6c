# A frozen box's write outlasted a release

**How it showed.** A box froze in mid-write and was replaced and released. Its enable then landed on a timer of 0, and the roof stayed at 0
W.

**Cause.** No process can check its leave and send in one step, and a release puts the timers back.

**Fix.** A box whose leave has run out by the end of a write looks at once, and if the timers are no longer an agent's, again half a second later. If a control is in force without an agent's
timer, and differs from what the probe found in that write alone, it puts that back. So it sends a second write only where its first would
never end.

At first it always waited before it looked. On a Fronius that look restarted the timers, so a command outlived its last write by 0.6 s
too long; the drill `agents-twins` showed it. A write that lands while the timers are being put back is now the releasing box's to catch,
which checks each control twice.

**Test.** `tests/agent/test_handing_back.py`: `test_a_frozen_boxs_write_that_lands_after_a_release_does_not_last`, and the two below it.

**A frozen process now lands no late write.** The check and the send need not be one step, if the kernel holds the request (`TCP_CORK`) while the leave is checked
again. A box that froze before the send withdraws it. If it freezes after, the kernel sends it within about 0.2 s. The test is in `tests/agent/test_stalls.py`.

**Still open, and no design can mend it: a write that is held outside the process,** by a gateway or in a machine that is paused whole.
Modbus has no expiry and no fencing, so such a write may land at any later time. A release cannot wait for it, since a replaced box may never be heard again.
A release must leave the registers as it found them, S. Every lease begins with an enable W, which may be the write that is held. S with W is a control in force on the timer that was found,
often none, and is just what an installer leaves who writes W. So one of these must give:

| way | what it breaks |
|---|---|
| nobody writes | a command outlives its controller for good |
| the replacement writes | a watching box writes nothing. It would end an installer's control too |
| a release leaves the timers running, for good or until the earlier box is heard | every timer is put back. After each replacement of a dead box, an installer's later export limit would lapse |
| the timer travels in the enable's request | the same, after the late write. Also, no setting is written while it drives, since it may be in flash; and model 124 has read-only points between the two |
| the sender undoes it | one write at most; and nothing, if it dies first |

A value in the enable's request does not help either: 0 var and 0 W still override the inverter's own settings.

The timer in the enable's request was built. In `agents-late-vars` and `agents-late-limit` the one write then landed and lapsed, with no second. But it leaves the timer at `revert_s` with nobody to put it back,
so an installer's later export limit would lapse unnoticed. It writes a setting at each lease, and at each poll where only the enable restarts the timer. Where a limit is enabled from the factory, every value would have to carry it too.
Model 124 cannot take it at all. So it was not kept.

The last does harm least often: only after a late write that would never end. The second write and the sender's death are expected failures in `tests/agent/test_handing_back.py`.

**A late enable of a limit at 100% stayed on for good.** The independent check's `agents-late-limit` found it. It was spared the second write, as it limits nothing. But an inverter that takes a limit
only on the enable's edge then ignores an installer's next one, and a later probe would keep the enable as found. So it is now undone like any other, at the cost of that write.
Never enabling a limit of 100% would not do: the late enable may be that of a real limit, whose value the release has put back. The test is
`test_or_an_inverter_that_needs_an_edge_would_ignore_an_installers_next_limit`.

**Also open is a client that commands just as an agent would.** It leaves the same registers as an earlier box that is cut off, or whose timers have stuck. To learn more takes a wait of `revert_s`,
in which a dead box's command may outlive its promise: a read restarts a Fronius's timer, and so does the write of a timer that stops a twin. Safety comes first, so both are switched off.

**The first case that showed it no longer meets its write.** It waits for a limit's enable just after `engage`, in a zone that needs none. At 0a5b6a60 the roof was then still 14 W short of its sun, after the trial cap,
and the agent took that over as a curtailment for two polls. The probe now lasts a poll longer after that cap, and the 5 W that are left are not worth a limit. The case needs a real spill or cut.
To pass it as written, an agent would have to write that enable with no need, on a roof for which nobody has vouched. That is [what lifts an export limit](bug-agent-export-limit.md), so it was not done.
