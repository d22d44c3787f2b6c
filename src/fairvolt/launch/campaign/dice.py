"""The random choices behind one generated scenario, and the traits that they gave it."""

import math
import zlib

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.campaign.traits import AS_DRAWN, Wishes

_AT_THE_EXTREME = 0.2


class Dice:
    """Each aspect of a scenario has its own stream, so that a change to one leaves the others' draws alone."""

    def __init__(self, seed: int, aspect: str, traits: list[str], wishes: Wishes = AS_DRAWN) -> None:
        self.rng = np.random.default_rng([seed, zlib.crc32(aspect.encode())])
        self.traits, self._wishes = traits, wishes

    def has(self, trait: str, chance: float) -> bool:
        return bool(self.one_of({trait: chance}))

    def one_of(self, chances: dict[str, float]) -> str:
        """One of the traits, or "" with the chance that is left. Wishes overrule the draw, which is made anyway."""
        place = int(np.searchsorted(np.cumsum(list(chances.values())), self.rng.random(), side="right"))
        trait = [*chances, ""][place]
        forced = [name for name in chances if name in self._wishes.forced]
        if len(forced) > 1:
            raise InputError(f"a scenario can have only one of the traits {', '.join(forced)}")
        if forced:
            trait = forced[0]
        elif trait in self._wishes.left_out:
            trait = self._another(chances) if sum(chances.values()) >= 1 else ""
        self.traits += [trait] * bool(trait)
        return trait

    def _another(self, chances: dict[str, float]) -> str:
        allowed = [name for name in chances if name not in self._wishes.left_out]
        if not allowed:
            raise InputError(f"a scenario needs one of the traits {', '.join(chances)}")
        return allowed[self.rng.integers(len(allowed))]

    def between(self, low: float, high: float) -> float:
        return round(self.rng.uniform(low, high), 3)

    def up_to(self, mild: float, extreme: float) -> float:
        """Between the two on a log scale, and often the extreme itself, which a plain draw would never try."""
        low, high = sorted((math.log(mild), math.log(extreme)))
        value = round(math.exp(self.rng.uniform(low, high)), 3)
        return extreme if self.rng.random() < _AT_THE_EXTREME else value

    def sign(self) -> int:
        return 1 if self.rng.random() < 0.5 else -1
