"""The sheet of settings for an imported feeder's source, regulators and capacitors."""
