"""The default rule, unable to reset a plan. Compiled code cannot be patched, so this takes a process of its own."""

from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from rigs.runs.zone_runs import play

from fairvolt.compiled import inlined
from fairvolt.control.rules.corridor.claim.claims import Claims


@inlined
def _never(claims, side, rest_s):
    return False


def _summary(*run):
    Claims.reset = _never
    return play(*run).summary


def summary_without_resets(*run):
    with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
        return fresh.submit(_summary, *run).result()
