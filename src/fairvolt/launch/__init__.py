"""Setting a scenario up and running it, in real or virtual time."""
