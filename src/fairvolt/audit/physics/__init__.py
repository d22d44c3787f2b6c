"""The grid as the audit works it out again, and what a group could have done on it."""
