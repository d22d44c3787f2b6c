"""The range that one axis of a command must lie in. Each guard can only narrow it, so none undoes another."""

from fairvolt.compiled import F32, Lane, inlined, maximum, minimum


class Limits(Lane):
    least: F32
    most: F32

    @inlined
    def open(self, least: float, most: float) -> None:
        self.least, self.most = least, most

    @inlined
    def narrow(self, least: float, most: float) -> None:
        self.least, self.most = maximum(self.least, least), minimum(self.most, most)

    @inlined
    def keep_near(self, center: float, reach: float) -> None:
        self.narrow(center - reach, center + reach)

    @inlined
    def nearest(self, wanted: float) -> float:
        return minimum(maximum(wanted, self.least), self.most)

    @inlined
    def hold(self, command: float) -> bool:
        """Never, once the guards have left nothing."""
        return (self.least <= command) & (command <= self.most)
