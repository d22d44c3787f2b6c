"""Asks other machines under which placement they run. One disk cannot tell whether it is behind theirs, or ahead."""

from collections.abc import Collection, Iterator, Mapping, Set
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any, NamedTuple

from fairvolt.host.api_client import Access, call
from fairvolt.wire.addresses import Address
from fairvolt.wire.folder import edition_id

HANDOVER_PATH, CLOSING_PATH = "/v1/handover", "/v1/closing"
FORGOTTEN = -1  # the placement of a host whose data has never been measured, and that has heard of no handover
MOST_RUNS = 200  # so many fit a request
_TIMEOUT_S = 2.0
_AT_ONCE = 16


class Word(NamedTuple):
    placement: int
    runs: Collection[int] = ()  # these two as in `TakenUp`
    finished: int = 0


def placements_of(hosts: Mapping[int, Address], access: Access, plan: dict[str, Any]) -> Iterator[tuple[int, Word]]:
    """Each host with its word, as they answer.

    A host of another history or a later edition cannot say, and is left out.
    """
    pool = ThreadPoolExecutor(_AT_ONCE)
    try:
        asked = {pool.submit(call, at, access, HANDOVER_PATH, None, _TIMEOUT_S): host for host, at in hosts.items()}
        for answer in as_completed(asked):
            stand = answer.result()[1]
            is_known = "placement" in stand and stand["edition"] <= plan["edition"]
            if is_known and stand.get("edition_id", "") == edition_id(plan, stand["edition"]):
                has_forgotten = stand.get("began_empty") and stand["placement"] < stand["can_take"]
                runs = stand.get("runs", ()) if stand["edition"] == plan["edition"] else ()
                yield (
                    asked[answer],
                    Word(FORGOTTEN if has_forgotten else stand["placement"], runs, stand.get("finished", 0)),
                )
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def shows_handover(
    words: Mapping[int, Word], later: int, before: Set[int], after: Set[int], own_runs: Collection[int] = ()
) -> bool:
    """Whether these words show that the handover to the `later` placement has taken place.

    A host that the handover adds may be left from before a restore, so its word counts only if no better one denies it.
    An old disk knows only of the runs that led to the handover. A disk that was restored, and has been at work since,
    knows of more.
    """
    moved = {host for host, word in words.items() if word.placement == later}
    if not moved or moved & before:
        return bool(moved)
    runs = set(own_runs).union(*(word.runs for word in words.values()))
    if runs.difference(*(words[host].runs for host in moved)):
        return False
    emptied = {host for host in before & words.keys() if words[host].placement == FORGOTTEN}
    are_enough = 2 * len(moved) + (after <= words.keys()) > len(after - emptied)  # of two, one disk may be old
    is_gainsaid = 2 * len(words.keys() & before - emptied) > len(before - emptied)
    return len(before) == 1 or (are_enough and not is_gainsaid)
