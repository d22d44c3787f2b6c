# A restarted roof's first command passed its ramp

**How it showed.** Safety broke with "ramp after restart" in about 1 of 100 random scenarios: with slow hardware, after a raised rating, and under a full curtailment.
It had been mended before, one case at a time. `first_command_past_ramp` is the same bug on real hosts.

**Cause.** A roof's command is what it curtails, so its output must be read as a curtailment. A shortfall from the sun may be an expired curtailment that still lags, or the
inverter's own doing: its rating, a trip, a retirement. The controller guessed. It took the shortfall for the inverter's own after a fixed time from its start, which left out
the time that expiry takes; whenever the output was 0; and whenever it was over the table's kva, whatever the present rating.

**Fix.** The two mistakes are not alike: one delays a command, the other passes the ramp. So `control/curtailment.py` takes every shortfall for curtailment, unless no command can explain it:
the output is exactly at the rating that the inverter holds, no epoch came before, or the shortfall is more than the deepest possible curtailment has faded to since the set-point
was seen neutral. That allows for the poll, the dead time and a lag that is longer than recorded (`slow-roof-passes-ramp.md`).

Two more guesses were in `first_command.py`, and showed only when commands are lost. An echo proves nothing if expiry would have made the same move, and a set-point that stays neutral proves nothing
until the output has arrived there.

**Test.** `tests/control/test_first_command.py`: 600 roofs over ramps, ratings, lags, dead times, depths and times down, with up to 97% of commands lost; and four whole runs. All ten fail without the fix.

**Cost.** A roof that restarts while tripped or retired sends its first command later: after two polls, its dead time and six lags or more, which is 1.4 s on default hardware and 16 s on the slow installation of `docs/hardware.md`.

**What was weighed and dropped.** Jumping the set-point to the output is safe whatever the lag, but it curtails a tripped roof for nothing, and a controller cannot tell when such a command was lost.
Waiting while the output still rises would silence a re-entering roof for five minutes, and a noisy meter for good.
