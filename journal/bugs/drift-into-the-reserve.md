# A dip in the plan, and then a crash

**How it showed.** In seed 460400 a bus was out for 11 s, and the verdict was "nobody running".

**Cause.** The zone is silent from 28 to 44 s, so nobody claims the instants that come into the horizon meanwhile. Their needs fade. Twenty seconds after the silence the ratio dips, under a rising sun, and a bus leaves the band. At 66 s the whole zone crashes for 7 s.

**Fix.** A lane that hears again also claims the instants before the horizon, up to what the plan holds now. A slow radio already had that remedy. Test: `test_causes.py`, 460400.

**Wrong guess.** That the vars had run out, and that the lane waited too long for a spill. The ratio was under 0.6. To let a forecast spill 2.5% shortened the spell by 0.3 s.
