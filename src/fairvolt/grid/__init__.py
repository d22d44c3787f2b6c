"""The physics: wires, inverters and weather."""
