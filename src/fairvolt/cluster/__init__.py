"""A scenario on real processes: the prepared folder, the grid process and the local launcher."""
