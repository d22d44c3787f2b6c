"""What an installer works out before a run: settings, the radio survey, placement and warnings."""
