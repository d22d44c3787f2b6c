"""Asks other machines under which placement they run. One disk cannot tell whether it is behind theirs, or ahead."""

from collections.abc import Iterator, Mapping, Set
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any

from fairvolt.host.api_client import Access, call
from fairvolt.wire.addresses import Address
from fairvolt.wire.folder import edition_id

HANDOVER_PATH = "/v1/handover"
FORGOTTEN = -1  # the placement of a host that began on empty data, and has heard of no handover since
_TIMEOUT_S = 2.0
_AT_ONCE = 16


def placements_of(hosts: Mapping[int, Address], access: Access, plan: dict[str, Any]) -> Iterator[tuple[int, int]]:
    """Each host with its placement, as they answer. One of another history, or of a later edition, cannot say."""
    pool = ThreadPoolExecutor(_AT_ONCE)
    try:
        asked = {pool.submit(call, at, access, HANDOVER_PATH, None, _TIMEOUT_S): host for host, at in hosts.items()}
        for answer in as_completed(asked):
            stand = answer.result()[1]
            is_known = "placement" in stand and stand["edition"] <= plan["edition"]
            if is_known and stand.get("edition_id", "") == edition_id(plan, stand["edition"]):
                has_forgotten = stand.get("began_empty") and stand["placement"] < stand["can_take"]
                yield asked[answer], FORGOTTEN if has_forgotten else stand["placement"]
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def shows_handover(placements: Mapping[int, int], later: int, before: Set[int], after: Set[int]) -> bool:
    """Hosts that it adds may be left from before a restore, so their word counts only against no better one."""
    moved = {host for host, placement in placements.items() if placement == later}
    if moved & before or len(before) == 1:
        return bool(moved)
    emptied = {host for host in before if placements.get(host) == FORGOTTEN}
    before, after = before - emptied, after - emptied
    return 2 * len(moved) > len(after) and 2 * len(placements.keys() & before) <= len(before)
