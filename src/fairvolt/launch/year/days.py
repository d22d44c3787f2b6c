"""A few days that stand for the year's 365, and how far that may be off."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from scipy.cluster.hierarchy import cut_tree, linkage
from scipy.spatial.distance import cdist

from fairvolt.launch.year.weather import YearWeather
from fairvolt.scenario.timestamps import DAY_S
from fairvolt.scenario.year_clock import DAYS, STEP_S
from fairvolt.units import Array

_HARD_QUANTILES = (0.8, 0.93)
_NEAREST = 2
_EASY_CHANCE = 0.5  # of being checked, beside a mean of 1 for being hard


@dataclass(frozen=True)
class Sample:
    days: Array  # of the year, from 0
    of_day: Array  # for each day of the year, the place in `days` of the one that stands for it
    traits: Array  # (365, traits): days that are near each other here have alike figures

    @property
    def weights(self) -> Array:
        return np.bincount(self.of_day, minlength=len(self.days))

    def drawn_from_the_rest(self, random: np.random.Generator) -> tuple[Array, Array]:
        """One other day of each group that has any, by chance, and that group's place in `days`.

        A group's middle day is smoother than most, so only such days show a bias.
        """
        rest = random.permutation(np.setdiff1d(np.arange(DAYS), self.days))
        places, firsts = np.unique(self.of_day[rest], return_index=True)
        return rest[firsts], places

    def with_days(self, more: Array) -> "Sample":
        """Each day is then stood for by the nearest of those in its group."""
        days = np.union1d(self.days, more)
        apart = np.where(self.of_day[:, None] == self.of_day[days], cdist(self.traits, self.traits[days]), np.inf)
        of_day = apart.argmin(axis=1)
        of_day[days] = np.arange(len(days))
        return Sample(days, of_day, self.traits)

    def error(self, figures: Array) -> Array:
        """Of the year's sum, from a row of figures for each of `days`.

        Each may be as far from the days that it stands for as it is from the nearest other days that were run.
        """
        if len(self.days) <= _NEAREST:
            return np.full(figures.shape[1:], np.nan)
        apart = cdist(own := self.traits[self.days], own) + np.diag(np.full(len(own), np.inf))
        squares = ((figures[:, None] - figures[apart.argsort(axis=1)[:, :_NEAREST]]) ** 2).mean(axis=1)
        return np.sqrt((self.weights * (self.weights - 1)) @ squares)


def sample_of(weather: YearWeather, count: int, avoiding: Collection[int] = (), known: Array | None = None) -> Sample:
    """Days are grouped by Ward's method, which gives unusual ones a group of their own. The middle one runs.

    `known` has each day's hours out of band in some runs with no boxes. The weather alone hides a rare breach.
    """
    traits, days = _traits(weather, known), np.setdiff1d(np.arange(DAYS), list(avoiding))
    group = cut_tree(linkage(traits[days], "ward"), count)[:, 0] if count < len(days) else np.arange(len(days))
    members = [days[group == each] for each in np.unique(group)]
    middles = np.array([traits[own].mean(axis=0) for own in members])
    chosen = np.array([own[cdist(traits[own], [at]).argmin()] for own, at in zip(members, middles, strict=True)])
    of_day = cdist(traits, middles).argmin(axis=1)
    of_day[days] = np.unique(group, return_inverse=True)[1]
    order = chosen.argsort()
    return Sample(chosen[order], order.argsort()[of_day], traits)


def unseen_stretches(
    weather: YearWeather, sample: Sample, length_s: int, count: int, seed: int
) -> tuple[tuple[int, ...], Array]:
    """The starts of that many on other days, hard ones most often, and how many of the year's each stands for."""
    hard = [each.reshape(-1, length_s // STEP_S).sum(axis=1) for each in _hardness(weather)]
    chance = _EASY_CHANCE + np.mean([each / max(each.mean(), 1e-9) for each in hard], axis=0)
    starts_s = np.arange(len(chance)) * length_s
    others = np.flatnonzero(~np.isin(starts_s // DAY_S, sample.days) | (len(sample.days) > DAYS / 2))
    others = others[(hard[0] - hard[-2])[others].argsort(kind="stable")]  # so that even steps take some of each kind
    ends = chance[others].cumsum()
    taken = others[
        ends.searchsorted((np.arange(count) + np.random.default_rng(seed).random()) / max(count, 1) * ends[-1])
    ]
    return tuple(starts_s[taken].tolist()), chance.sum() / chance[taken] / max(count, 1)


def _hardness(weather: YearWeather) -> list[Array]:
    """By how much the surplus of sun, and then the load, passes what is usual. Voltage leaves the band only then."""
    surplus = weather.sun / max(weather.sun.max(), 1e-9) - weather.load / max(weather.load.max(), 1e-9)
    return [
        (each - np.quantile(each, above)).clip(min=0) for each in (surplus, weather.load) for above in _HARD_QUANTILES
    ]


def _traits(weather: YearWeather, known: Array | None) -> Array:
    """Each day's curves, its sums, and those known figures that differ from day to day."""
    sun, load = (each.reshape(DAYS, -1) / max(each.std(), 1e-9) for each in (weather.sun, weather.load))
    sums = np.column_stack(
        [each.reshape(DAYS, -1).sum(axis=1) for each in (sun, load, sun**2, load**2, *_hardness(weather))]
    )
    parts = [np.c_[sun, load], sums / np.maximum(sums.std(axis=0), 1e-6)]
    if known is not None and (differs := known.std(axis=0) > 1e-6).any():
        parts.append(known[:, differs] / known[:, differs].std(axis=0))
    return np.hstack([each / np.sqrt(each.shape[1]) for each in parts])
