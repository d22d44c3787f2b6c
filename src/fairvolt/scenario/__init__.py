"""The world that a run takes place in: wires, devices, radio, weather and faults."""
