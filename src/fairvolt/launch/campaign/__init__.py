"""Many generated scenarios, each from one seed, simulated and audited."""

FAMILIES = ("balanced", "hardware", "feeders", "feeders+hardware")
