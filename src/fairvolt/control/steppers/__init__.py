"""Member regulators and capacitors: a layer of its own beside the inverters' rule, with frames of its own."""
