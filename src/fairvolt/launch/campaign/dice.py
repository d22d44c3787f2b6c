"""The random choices behind one generated scenario, and the traits that they gave it."""

import math
import zlib

import numpy as np

_AT_THE_EXTREME = 0.2


class Dice:
    """Each aspect of a scenario has its own stream, so that a change to one leaves the others' draws alone."""

    def __init__(self, seed: int, aspect: str, traits: list[str]) -> None:
        self.rng = np.random.default_rng([seed, zlib.crc32(aspect.encode())])
        self.traits = traits

    def has(self, trait: str, chance: float) -> bool:
        found = self.rng.random() < chance
        if found:
            self.traits.append(trait)
        return found

    def one_of(self, chances: dict[str, float]) -> str:
        """One of the traits, or "" with the chance that is left."""
        place = int(np.searchsorted(np.cumsum(list(chances.values())), self.rng.random(), side="right"))
        self.traits += list(chances)[place : place + 1]
        return [*chances, ""][place]

    def between(self, low: float, high: float) -> float:
        return round(self.rng.uniform(low, high), 3)

    def up_to(self, mild: float, extreme: float) -> float:
        """Between the two on a log scale, and often the extreme itself, which a plain draw would never try."""
        low, high = sorted((math.log(mild), math.log(extreme)))
        value = round(math.exp(self.rng.uniform(low, high)), 3)
        return extreme if self.rng.random() < _AT_THE_EXTREME else value

    def sign(self) -> int:
        return 1 if self.rng.random() < 0.5 else -1
