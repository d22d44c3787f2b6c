"""What tests and benchmarks share: grids, runs, drills and real processes."""
