"""Regulators: all that the rule knows of taps, capacitors and sources. The other stages see only limits."""
