"""Seasons of a wider fleet: two grid processes, export limits, personal keys, and a control room with two gateways."""
