"""A bound on what each radio sends for the registry, whatever operators and neighbors ask of it."""

BROADCAST_COST = 8  # in messages: one for each link of a usual neighborhood


class Budget:
    """A token bucket for each sender. The last message may overdraw it, so that a long one is never starved."""

    def __init__(self, per_tick: float, most: float) -> None:
        self._per_tick, self._most = per_tick, most
        self._ticks = 0
        self._levels: dict[int, tuple[float, int]] = {}

    def refill(self) -> None:
        self._ticks += 1

    def left(self, sender: int) -> float:
        level, at = self._levels.get(sender, (self._most, self._ticks))
        return min(level + (self._ticks - at) * self._per_tick, self._most)

    def ticks_until(self, sender: int, level: float) -> float:
        return max(level - self.left(sender), 0) / self._per_tick

    def spend(self, sender: int, cost: float, reserve: float = 0) -> bool:
        if (left := self.left(sender)) <= reserve:
            return False
        self._levels[sender] = left - cost, self._ticks
        return True
