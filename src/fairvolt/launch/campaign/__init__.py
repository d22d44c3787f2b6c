"""Many generated scenarios, each from one seed, simulated and audited."""
