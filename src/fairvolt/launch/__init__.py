"""Studies, which launch many runs."""
