"""Many generated scenarios, each from one seed, simulated and audited."""

FAMILIES = ("balanced", "brief", "hardware", "feeders", "feeders+hardware", "as-built")
ON_FEEDERS = FAMILIES[3:]
