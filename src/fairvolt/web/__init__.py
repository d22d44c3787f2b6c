"""The live dashboard and the offline report."""
