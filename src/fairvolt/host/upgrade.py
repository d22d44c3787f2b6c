"""Converts a stopped host's disk to today's form, as its start would over its first seconds."""

import errno
import re
import socket
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from fairvolt.control.facts.as_items import host_of_store
from fairvolt.control.facts.fact import is_fact
from fairvolt.control.facts.keeping import Keeping
from fairvolt.errors import CutShort, InputError
from fairvolt.host.store_file import FILE_NAME
from fairvolt.host.store_sqlite import SqliteDisk
from fairvolt.wire.addresses import family, for_socket, own_address
from fairvolt.wire.folder import ClusterFolder

_POLL_S = 0.005


class Upgraded(NamedTuple):
    records: int
    facts: int
    converted: int  # rows of an earlier release
    was_whole: bool


def hosts_data(folder: ClusterFolder, instead: Path | None) -> dict[int, Path]:
    """The data of the hosts on this machine."""
    if instead is None:
        paths = {host: folder.data_path("host", host) for host in range(folder.plan()["hosts"])}
        return {host: path for host, path in paths.items() if (path / FILE_NAME).exists()}
    owners = (re.match(r"host-([0-9]+)-of-", path.name) for path in instead.glob("*.owner"))
    if not (owner := next(filter(None, owners), None)):
        raise InputError(f"{instead}: holds no host's data. A grid process's needs no upgrade")
    if int(owner[1]) >= folder.plan()["hosts"]:
        raise InputError(f"{instead}: is of host {owner[1]}, which this folder does not list")
    return {int(owner[1]): instead} if (instead / FILE_NAME).exists() else {}  # one that is yet to be added has none


def upgrade_data(folder: ClusterFolder, host: int, data: Path) -> Upgraded:
    folder.claim_data("host", host, data)
    with _in_its_place(folder, host), closing(SqliteDisk(data, shelves=True)) as disk:
        rows, keeping = disk.load(disk.holders), Keeping(lambda fact: False, 0)
        keeping.open(host, [host], [row for row in rows if host_of_store(row.holder) == host])
        store = keeping.stores[host]
        store.convert(row for row in rows if host_of_store(row.holder) is None)
        converted, under_way = store.unconverted_rows, 0
        while under_way or store.unconverted_rows or not store.replica.is_synced or not disk.is_synced():
            if disk.has_failed:
                raise CutShort(f"{disk.path}: cannot be written. Nothing is lost: make room, and repeat the command")
            written = disk.poll(0)
            if writes := keeping.step([host], (), written)[1]:
                disk.write(0, writes)
            under_way += len(writes) - len(written)
            time.sleep(_POLL_S)
    records = sum(bool(row.version) and not is_fact(row) for row in rows)
    return Upgraded(records, sum(1 for _ in store.replica.table), converted, not disk.is_blank(0))


@contextmanager
def _in_its_place(folder: ClusterFolder, host: int) -> Iterator[None]:
    """Two writers would damage the file. A host binds its port before it opens the file, so this holds the port."""
    address = own_address(folder.addresses().hosts[host])
    with socket.socket(family(address), socket.SOCK_DGRAM) as port:
        try:
            port.bind(for_socket(address))
        except OSError as error:
            problem = (
                "is running: stop it first" if error.errno == errno.EADDRINUSE else "is not listed at this machine"
            )
            raise InputError(f"host {host} {problem}") from error
        yield
