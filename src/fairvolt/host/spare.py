"""A host with no devices: a new one before its handover, or a drained one until nothing rests on its disk."""

import time
from contextlib import ExitStack, closing

from fairvolt.control.facts.fact import is_fact
from fairvolt.host.api_server import Json, JsonServer, Reply, Route, retry
from fairvolt.host.changeover import Changeover
from fairvolt.host.grid_copy import FROM_GRID, GridCopy
from fairvolt.host.missed_revocations import asking_for_revocations
from fairvolt.host.store_file import FILE_NAME, read_store
from fairvolt.logs import log
from fairvolt.wire.addresses import grid_number, listening
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.ledger import Superseded
from fairvolt.wire.service import give_way, must_restart

_WAKE_S = 0.05


def is_to_be_added(folder: ClusterFolder, index: int) -> bool:
    following = folder.following()
    return bool(following and index in folder.plan()["spare"] and index not in following.plan()["spare"])


def serve_spare(
    folder: ClusterFolder, index: int, listen: str | None, generation: int, changeover: Changeover, route: Route
) -> int:
    """It tells any grid process that calls what it has kept for that process."""
    addresses, moves, is_new = folder.addresses(), folder.moves(), is_to_be_added(folder, index)

    def is_needed() -> bool:
        may_have_had_devices = not moves or index in moves.before
        return is_new or (may_have_had_devices and changeover.taken_up.finished < changeover.taken_up.placement)

    def answer(path: str, message: Json | None) -> Reply:
        return route(path, message) or retry("this host has no devices; see `fairvolt handover`")

    with ExitStack() as held:
        name, port = addresses.hosts[index]
        keyring = held.enter_context(folder.keyring("host", index, changeover.data))
        endpoint = held.enter_context(closing(Endpoint(index, (listen or name, port), keyring, generation)))
        endpoint.generations.keep_in(changeover.data)
        changeover.generations = endpoint.generations
        records = [entry for entry in read_store(changeover.data / FILE_NAME).entries if not is_fact(entry)]
        copy = held.enter_context(closing(GridCopy(changeover.data, (), records.copy, endpoint.send, endpoint.wake)))
        held.enter_context(asking_for_revocations(folder, keyring))
        with listening(endpoint.address):
            held.enter_context(closing(JsonServer(endpoint.address, keyring, answer)))
        log("ready", devices=0)
        while is_needed() and not (changeover.asked or endpoint.generations.why_outranked):
            try:
                for datagram in endpoint.receive(_WAKE_S):
                    copy.hear(datagram, time.monotonic())
            except (Superseded, OSError) as error:
                return must_restart(error)
            for grid, address in enumerate(addresses.grids):
                if grid_number(grid) in endpoint.strangers and not endpoint.knows(grid_number(grid)):
                    copy.keep_for(grid)
                    endpoint.add_peer(grid_number(grid), address, FROM_GRID)
            copy.tend(time.monotonic())
    if endpoint.generations.why_outranked:
        return give_way(endpoint.generations, True)
    if not is_needed():
        log("drained", advice="nothing rests on this machine any more, and it may be switched off")
    return 0
