"""A gateway's process: it reads the fleet, and hands that to each protocol."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from dataclasses import replace
from importlib.util import find_spec
from typing import Protocol

from fairvolt.errors import InputError
from fairvolt.gateway.desk import Desk
from fairvolt.gateway.readings import Quality, Readings
from fairvolt.gateway.settings import Ieee2030Settings, Settings
from fairvolt.host.access import persons_access
from fairvolt.operator.order_commands import zone_names
from fairvolt.units import TICK_S
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone, read_zones

_PACKAGES = {"dnp3": "py1815", "mqtt": "paho", "ieee2030_5": "py20305"}  # by table, which is also the extra


class _Link(Protocol):
    def publish(self) -> None:
        """After each poll, and during a slow one. It must not wait."""

    def close(self) -> None: ...


def folder_of(settings: Settings) -> ClusterFolder:
    folder = ClusterFolder(nested if (nested := settings.cluster / "cluster").is_dir() else settings.cluster)
    if not folder.plan_path.exists():
        raise InputError(f"{settings.cluster}: holds no cluster yet; give the --out folder of `run` or of `prepare`")
    return folder


def served_zones(settings: Settings) -> dict[str, Zone]:
    zones = read_zones(folder_of(settings).path)
    names = zone_names([*settings.zones], zones) or [name for name, zone in zones.items() if zone.ids]
    return {name: zones[name] for name in names}


def _with_parts(settings: Ieee2030Settings, zones: dict[str, Zone]) -> Ieee2030Settings:
    """A program's zone stands for all of its parts."""
    programs = (replace(each, zones=tuple(zone_names([*each.zones], zones))) for each in settings.program)
    return replace(settings, program=tuple(programs))


def _check_programs(settings: Ieee2030Settings, zones: dict[str, Zone], desk: Desk | None) -> None:
    for name in (zone for program in settings.program for zone in program.zones):
        if settings.controls and desk and not all(desk.allows(verb, zones[name]) for verb in ("limit", "resume")):
            raise InputError(f"to follow a program, the gateway's key must allow `limit` and `resume` in zone {name!r}")


def serve(settings: Settings, is_stopped: Callable[[], bool]) -> None:
    if missing := [extra for extra, name in _PACKAGES.items() if getattr(settings, extra) and not find_spec(name)]:
        raise InputError(f'this gateway needs more packages: in the checkout, run pip install ".[{",".join(missing)}]"')
    folder, zones = folder_of(settings), served_zones(settings)
    persons_access(folder, folder.addresses(), settings.key)  # so that a wrong key is named at once
    desk = Desk(folder, settings.key) if settings.gives_orders and settings.key else None
    readings, links = (
        Readings(folder, settings.key, zones, settings.poll_s, desk.troubles if desk else {}),
        list[_Link](),
    )
    with ExitStack() as held:
        if settings.dnp3:
            from fairvolt.gateway.dnp3 import Outstation

            links.append(held.enter_context(closing(Outstation(settings.dnp3, zones, readings, desk))))
        if settings.mqtt:
            from fairvolt.gateway.mqtt import Publisher

            links.append(held.enter_context(closing(Publisher(settings.mqtt, readings))))
        if settings.ieee2030_5:
            from fairvolt.gateway.ieee2030_5.client import Client

            _check_programs(followed := _with_parts(settings.ieee2030_5, zones), zones, desk)
            links.append(held.enter_context(closing(Client(followed, readings, desk))))
        poller = held.enter_context(ThreadPoolExecutor(1, "poll"))

        def publish() -> None:
            for link in links:
                link.publish()

        while not is_stopped():
            due_s, poll = time.monotonic() + settings.poll_s, poller.submit(readings.poll)
            while not wait([poll], settings.poll_s).done:
                publish()  # so that figures which have grown old meanwhile do not stand as good
            poll.result()
            if desk:
                desk.check([*zones], [name for name, each in readings.latest().items() if each.quality != Quality.GOOD])
            publish()
            while time.monotonic() < due_s and not is_stopped():
                time.sleep(TICK_S)
