"""A gateway's one file of settings. Paths in it count from its folder."""

import ipaddress
import os
import re
import socket
import ssl
import tomllib
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import SplitResult, urlsplit

from fairvolt.errors import InputError
from fairvolt.scenario import keys
from fairvolt.scenario.order_events import LONGEST_S
from fairvolt.scenario.problems import Problems, read_text
from fairvolt.wire.addresses import Address, parse_address

_MOST_BYTES = 2**20
_DNP3_PORT, _MQTT_PORT, _MQTT_TLS_PORT = 20000, 1883, 8883
_LAST_LINK_ADDRESS = 65519


@dataclass(frozen=True)
class Tls:
    ca: Path | None = None  # that has signed the other side's certificate
    certificate: Path | None = None
    private_key: Path | None = None  # unless it is in the certificate's file

    def __bool__(self) -> bool:
        return bool(self.ca or self.certificate)

    def context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(purpose, cafile=self.ca)
            context.verify_mode = ssl.CERT_REQUIRED
            if self.certificate:
                context.load_cert_chain(self.certificate, self.private_key, password="")
        except OSError as error:
            files = ", ".join(str(path) for path in (self.ca, self.certificate, self.private_key) if path)
            raise InputError(
                f"{files}: must be PEM files, with the certificate's own key unencrypted: {error}"
            ) from None
        return context


@dataclass(frozen=True)
class Dnp3Settings:
    tls: Tls
    listen: Address = ("127.0.0.1", _DNP3_PORT)
    address: int = 1024
    master_address: int = 1
    masters: tuple[str, ...] = ()  # the names in their certificates
    controls: bool = False
    unsolicited: bool = False
    confirm_s: float = 4.0  # a master waits 5 s by default
    limit_for_s: float | None = None


@dataclass(frozen=True)
class MqttSettings:
    tls: Tls
    broker: Address
    topic: str = field(default_factory=lambda: f"fairvolt/{socket.gethostname()}")
    username: str | None = None
    password_file: Path | None = None


@dataclass(frozen=True)
class ProgramSettings:
    name: str  # its mRID or its description
    zones: tuple[str, ...]
    rated_kw: float | None = None  # that a limit in watts is a share of


@dataclass(frozen=True)
class Ieee2030Settings:
    tls: Tls
    url: SplitResult
    program: tuple[ProgramSettings, ...] = ()
    controls: bool = False
    end_device: str | None = None  # its LFDI, unless that is the certificate's
    edition: int = 2018  # which CSIP requires
    ciphers: tuple[str, ...] = ()  # beside the standard's
    poll_s: float | None = None  # or as the server asks
    post_s: float = 60.0


@dataclass(frozen=True)
class Settings:
    cluster: Path
    key: Path | None = None
    zones: tuple[str, ...] = ()  # or all
    poll_s: float = 2.0
    dnp3: Dnp3Settings | None = None
    mqtt: MqttSettings | None = None
    ieee2030_5: Ieee2030Settings | None = None

    @property
    def gives_orders(self) -> bool:
        return any(each and each.controls for each in (self.dnp3, self.ieee2030_5))


def read_settings(path: Path) -> Settings:
    try:
        table = tomllib.loads(read_text(path, _MOST_BYTES))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: {error}") from None
    reader = _Reader(path)
    protocols = {"dnp3": reader.dnp3, "mqtt": reader.mqtt, "ieee2030_5": reader.ieee2030_5}
    checks = {"cluster": reader.path, "key": reader.path, "zones": _names, "poll_s": keys.number(0.5, 600)}
    values = keys.check_keys(table, checks | protocols, str(path), reader.problems)
    reader.require(table, "", "cluster")
    if protocols.keys().isdisjoint(table):
        reader.problems.add(f"{path}: needs at least one of the tables {', '.join(map('[{}]'.format, protocols))}")
    reader.problems.raise_any()
    if (settings := Settings(**values)).gives_orders and not settings.key:
        raise InputError(f"{path}: controls need a `key`, which `fairvolt token NAME --may VERBS` writes")
    return settings


def _name(value: Any) -> str:
    if not (name := keys.text(value).strip()):
        raise ValueError("must not be blank")
    return name


def _names(value: Any) -> tuple[str, ...]:
    """An empty list of zones would pass for all of them."""
    if not (names := keys.list_of(_name)(value)):
        raise ValueError("must name at least one")
    return names


def _is_loopback(name: str) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(name).is_loopback
    return name == "localhost"


def _topic(value: Any) -> str:
    if not (topic := keys.text(value).strip("/")) or set(topic) & {"+", "#", "\0"} or topic.startswith("$"):
        raise ValueError("must be a topic without + or #, which does not begin with $")
    return topic


def _url(value: Any) -> SplitResult:
    if (url := urlsplit(keys.text(value).strip())).scheme != "https" or not url.hostname or url.port == 0:
        raise ValueError("must be the server's DeviceCapability, such as https://HOST:PORT/dcap")
    return url


def _lfdi(value: Any) -> str:
    if not re.fullmatch("[0-9a-f]{40}", lfdi := re.sub("[-: ]", "", keys.text(value).lower())):
        raise ValueError("must be an LFDI, which has 40 hexadecimal digits")
    return lfdi


def _edition(value: Any) -> int:
    return int(keys.one_of("2018", "2023")(keys.text(value)))


class _Reader:
    def __init__(self, path: Path) -> None:
        self._path, self.problems = path, Problems()

    def path(self, value: Any) -> Path:
        if not os.path.exists(path := self._path.parent / os.path.expanduser(keys.text(value))):
            raise ValueError(f"there is no {path}")
        return path

    def require(self, table: Any, title: str, *names: str) -> None:
        for name in names if isinstance(table, Mapping) else ():
            if name not in table:
                self._object(title, f"needs `{name}`")

    def dnp3(self, table: Any) -> Dnp3Settings:
        checks: dict[str, keys.Check] = {
            "listen": lambda text: parse_address(keys.text(text), _DNP3_PORT, "it"),
            **dict.fromkeys(("address", "master_address"), keys.whole(0, _LAST_LINK_ADDRESS)),
            **dict.fromkeys(("controls", "unsolicited"), keys.flag),
            "masters": _names,
            "confirm_s": keys.number(0.5, 60),
            "limit_for_s": keys.number(1, LONGEST_S),
        }
        settings = Dnp3Settings(**self._with_tls(table, "dnp3", checks))
        if settings.address == settings.master_address:
            self._object("dnp3", f"`address` and `master_address` must differ, but both are {settings.address}")
        if settings.tls or settings.masters:
            self.require(table, "dnp3", "ca", "certificate", "masters")
        elif settings.controls and not _is_loopback(settings.listen[0]):
            self._object("dnp3", "controls from other machines need TLS: give `ca`, `certificate` and `masters`")
        return settings

    def mqtt(self, table: Any) -> MqttSettings:
        port = _MQTT_TLS_PORT if isinstance(table, Mapping) and table.keys() & {"ca", "certificate"} else _MQTT_PORT
        checks: dict[str, keys.Check] = {
            "broker": lambda text: parse_address(keys.text(text), port, "it"),
            "topic": _topic,
            "username": keys.text,
            "password_file": self.path,
        }
        values = self._with_tls(table, "mqtt", checks)
        settings = MqttSettings(broker=values.pop("broker", ("127.0.0.1", port)), **values)
        if settings.password_file:
            self.require(table, "mqtt", "username")
            if not (settings.tls or _is_loopback(settings.broker[0])):
                self._object("mqtt", "a password for another machine needs TLS: give `ca`")
        return settings

    def ieee2030_5(self, table: Any) -> Ieee2030Settings:
        checks: dict[str, keys.Check] = {
            "url": _url,
            "program": self._programs,
            "controls": keys.flag,
            "end_device": _lfdi,
            "edition": _edition,
            "ciphers": keys.list_of(_name),
            **dict.fromkeys(("poll_s", "post_s"), keys.number(0.5, 86_400)),
        }
        values = self._with_tls(table, "ieee2030_5", checks)
        self.require(table, "ieee2030_5", "url", "ca", "certificate", "program")
        return Ieee2030Settings(url=values.pop("url", urlsplit("")), **values)

    def _programs(self, tables: Any) -> tuple[ProgramSettings, ...]:
        programs = keys.list_of(self._program)(tables)
        pairs = Counter((each.name.casefold(), zone) for each in programs for zone in {*each.zones} if each.name)
        for name, zone in (pair for pair, count in pairs.items() if count > 1):
            raise ValueError(f"{name!r} is listed twice for zone {zone!r}")
        return programs

    def _program(self, table: Any) -> ProgramSettings:
        checks: dict[str, keys.Check] = {"name": _name, "zones": _names, "rated_kw": keys.number(0.001, 1e7)}
        values = keys.check_keys(table, checks, f"{self._path}, [[ieee2030_5.program]]", self.problems)
        self.require(table, "[ieee2030_5.program]", "name", "zones")
        return ProgramSettings(values.get("name", ""), values.get("zones", ()), values.get("rated_kw"))

    def _with_tls(self, table: Any, title: str, checks: Mapping[str, keys.Check]) -> dict[str, Any]:
        files = dict.fromkeys(("ca", "certificate", "private_key"), self.path)
        values = keys.check_keys(table, {**checks, **files}, f"{self._path}, [{title}]", self.problems)
        if "private_key" in values:
            self.require(table, title, "certificate")
        return {"tls": Tls(*(values.pop(name, None) for name in files))} | values

    def _object(self, title: str, problem: str) -> None:
        self.problems.add(f"{self._path}{f', [{title}]' * bool(title)}: {problem}")
