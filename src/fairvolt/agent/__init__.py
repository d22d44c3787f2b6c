"""One controller on one box, beside one SunSpec inverter. It loads no scenario, simulator or radio model."""
