"""Hosting capacity: the most solar that a feeder takes under each rule."""
