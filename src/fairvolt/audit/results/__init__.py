"""What the audit has found, and how it is shown."""
