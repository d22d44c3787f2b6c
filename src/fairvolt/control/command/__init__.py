"""The second half of a tick: from what the rule wants to a safe command."""
