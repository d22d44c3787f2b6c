# A battery's small share never began

**Symptom.** In `fairvolt pilot cloud`, a nearly empty battery gave 0 W while its share rose to 12 W, so its zone was unfair for 1.3 s.

**Cause.** An agent uses a battery's control only for 0.1% of its rating or more, here 5 W. A quick battery's command is slowed to the zone's lag, and it was the slowed
first step that had to pass that mark. With no first step there was no second.

**Fix.** The share itself decides, unless a bound holds the step back.
