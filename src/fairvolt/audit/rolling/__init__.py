"""The audit of a record that rolls."""
