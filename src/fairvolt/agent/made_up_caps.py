"""What an inverter has made of an agent's cap, where the write failed before that could be taken back."""

from fairvolt.agent.points import Point
from fairvolt.agent.registers import Values


class MadeUpCaps:
    """It outlasts a discovery of the inverter. The record gets such a value with the next note of that cap."""

    def __init__(self) -> None:
        self.unread: set[Point] = set()  # whatever these show next is the agent's doing
        self._shown: Values = {}

    def added_to(self, lasting: Values, shown: Values) -> Values:
        """At each read of the nameplate. `lasting` is as in `State`."""
        for point in self.unread & shown.keys():
            self.unread.remove(point)
            if point in lasting and shown[point] not in lasting[point]:
                self._shown[point] = shown[point]
        self._shown = {
            at: value for at, value in self._shown.items() if at in lasting and shown.get(at, value) == value
        }
        return lasting | {point: [*lasting[point], value] for point, value in self._shown.items() if value}
