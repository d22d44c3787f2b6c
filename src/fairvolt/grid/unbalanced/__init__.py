"""Imported feeders, with their phases, regulators and capacitors."""
