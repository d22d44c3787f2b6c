"""What a run cost, in all and for each customer."""
