"""When a controller goes by its own voltage, under any rule that has a radio."""

SILENCE_S = 1.95
PRESSED_PU = 0.0497  # the strain at which a connected controller leaves the group's ratio
