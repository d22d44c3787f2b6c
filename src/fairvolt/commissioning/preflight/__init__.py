"""What cannot work in a scenario, found without running it."""
