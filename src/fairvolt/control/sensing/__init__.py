"""The first half of a tick: from a measurement to what the rule is shown."""
