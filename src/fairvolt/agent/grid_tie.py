"""Whether an inverter's home is off the grid. Its voltage is then its own, and a command could leave it dark."""

from fairvolt.agent import points
from fairvolt.agent.registers import InverterError, Values

_NOMINALS_HZ = (50, 60)
_OFF_HZ = 1.0  # an island runs further off to hold its roofs back, and a grid only as it fails
_PLAUSIBLE_HZ = 10.0
_GRID_FOLLOWING, _GRID_FORMING = 0b01, 0b10  # of `DERMode`
_CONNECTED = 1  # of `ConnSt`, and the one bit of `ECPConn` that is defined
_GRID_DISCONNECT = 1 << 4  # of `Alrm` and `Evt1`


class OffGrid(InverterError):
    def __init__(self, sign: str) -> None:
        super().__init__(f"it is off the grid ({sign}), so it is left to its own settings")


def check_tie(shown: Values, has_battery: bool, gives_power: bool) -> None:
    """Raises OffGrid, but not for one that has only tripped: that one still reads the grid's voltage."""
    for point in points.FREQUENCY:
        if _OFF_HZ < min(abs((shown.get(point) or 0) - hz) for hz in _NOMINALS_HZ) < _PLAUSIBLE_HZ:
            raise OffGrid(f"its frequency is over {_OFF_HZ:g} Hz from nominal")
    mode = (shown.get(points.DER_MODE) or 0) & (_GRID_FOLLOWING | _GRID_FORMING)
    if mode == _GRID_FORMING:
        raise OffGrid("`DERMode` says that it forms its own")
    signs = [point for point in points.CONNECTED if shown.get(point) is not None and not shown[point] & _CONNECTED]
    signs += [point for point in points.ALARMS if (shown.get(point) or 0) & _GRID_DISCONNECT]
    if signs and (gives_power or (has_battery and mode != _GRID_FOLLOWING)):
        raise OffGrid(f"`{signs[0][1]}` says so")
