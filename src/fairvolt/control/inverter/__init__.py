"""What a controller knows and learns of its own inverter."""
