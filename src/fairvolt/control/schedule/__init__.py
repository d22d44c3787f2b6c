"""The parts of schedule consensus. `rules/schedule.py` puts them together."""
