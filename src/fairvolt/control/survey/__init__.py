"""Under a survey each zone adds a faint code to its vars, and each controller listens for all the codes."""
