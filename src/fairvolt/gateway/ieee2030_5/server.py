"""The requests to a utility's server, and what its resources mean here."""

import asyncio
import hashlib
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from http import HTTPStatus
from typing import Any

from py20305.client.errors import Sep2ProtocolError
from py20305.client.http import Sep2Client
from py20305.client.retry import RetryPolicy
from py20305.client.tls import TlsConfig, create_ssl_context
from py20305.events.modes_bitmask import build_modes_responded, get_active_mode_names
from py20305.events.response import ResponseCode, response_required_allows, translate_code_for_revision
from py20305.models import sep
from py20305.models.csipaus.elements import doe_limits
from py20305.security.identity import compute_lfdi

from fairvolt.errors import InputError
from fairvolt.gateway.ieee2030_5.resources import NotFound, Resources
from fairvolt.gateway.ieee2030_5.responses import Response
from fairvolt.gateway.ieee2030_5.schedule import Control, Program, Schedule, Shares, Standing
from fairvolt.gateway.readings import Quality, Reading
from fairvolt.gateway.settings import Ieee2030Settings, ProgramSettings
from fairvolt.logs import log

_STANDINGS = {2: Standing.CANCELLED, 3: Standing.CANCELLED, 4: Standing.SUPERSEDED}
_IN_PERCENT, _IN_WATTS = "op_mod_max_lim_w", ("opModGenLimW", "opModExpLimW")
_IDLE_IF_TRUE = "op_mod_connect", "op_mod_energize"
_CATEGORIES = 1 << 18 | 1 << 21 | 1 << 23  # virtual or mixed DER, PV, and PV with storage
_UNITS = {"kw": 38, "kvar": 63}  # watts and vars
_ROLE_DER, _KIND_POWER, _INSTANTANEOUS, _RECEIVED_FROM_CUSTOMER = b"\x00\x49", 37, 12, 19
_QUALITY_FLAGS = {Quality.GOOD: b"\x00\x01", Quality.PARTIAL: b"\x00\x10"}  # valid, and questionable
_GONE_AFTER_S = 5.0  # for which a default must be missing in every poll
_OTHERS_LIST_S = 5.0  # for which it waits for all the lists of one kind that have nothing which it follows
_READS_AT_ONCE = 4
RETRY_S = 10.0


class Refusal(Exception):
    """The server has understood a response, and will not have it."""


class Server:
    def __init__(self, settings: Ieee2030Settings) -> None:
        tls, self._settings = settings.tls, settings
        assert tls.certificate and tls.ca
        config = TlsConfig(
            tls.certificate, tls.private_key or tls.certificate, tls.ca, additional_ciphers=settings.ciphers
        )
        try:
            create_ssl_context(config)
            self.lfdi = (settings.end_device or compute_lfdi(tls.certificate.read_text())).lower()
        except (OSError, ValueError) as error:
            raise InputError(f"{tls.certificate}: it, its key, `ca` or `ciphers` cannot be used: {error}") from None
        url, once = settings.url, RetryPolicy(max_transient=1, max_tls=1)
        self._http = Sep2Client(f"https://{url.netloc}", config, once, server_2018_compat=settings.edition == 2018)
        self._resources = Resources(self._http, url)
        self.poll_s = 0.0  # as the server asks
        self._lead_s = 0.0  # of its clock
        self._controls: dict[str, Any] = {}  # by mRID, as it has sent them
        self._lists: dict[bytes, list[Any]] = {}  # each program's controls, as last read
        self._assignments: dict[bytes, list[Any]] = {}  # and each function set assignment's programs
        self._defaults: dict[bytes, Any] = {}
        self._missed_s: dict[bytes, float] = {}  # since when each program's default has not been found
        self._mirror_list = ""
        self._mirrors: dict[str, str] = {}  # by zone
        self._warned: dict[str, list[str]] = {}  # by event

    @property
    def may_have_lost_a_default(self) -> bool:
        """Another poll will tell."""
        return any(self._defaults.get(key, True) is not None for key in self._missed_s)

    async def schedule(self) -> Schedule:
        """A control that is left out counts as cancelled. So for what is not found, the last that was read stands."""
        asked_s = time.monotonic()
        found, is_whole = await self._assigned()
        names = {name for program in found.values() for name in _names_of(program)}
        missing = [each.name for each in self._settings.program if each.name.casefold() not in names]
        self._warn("programs_missing", missing, on_server=sorted(names))
        programs, others = list[Program](), {key: each for key, each in found.items() if not self._tables_of(each)}
        unread = await _read_together(
            {key: partial(self._read_controls, key, each.dercontrol_list_link) for key, each in others.items()}
        )
        for key, program in found.items():
            if tables := self._tables_of(program):
                await self._read_default(key, program.default_dercontrol_link)
                try:
                    await self._read_controls(key, program.dercontrol_list_link)
                except NotFound as error:
                    unread[key], is_whole = error, False
            self._controls |= {control.m_rid.value.hex(): control for control in self._lists.get(key, ())}
            programs += [self._program(key, program, table) for table in (*tables,) or (None,)]
        self._warn(
            "controls_not_found", [each.description or key.hex() for key, each in found.items() if key in unread]
        )
        for kept in (self._lists, self._defaults, self._missed_s):
            for key in kept.keys() - found.keys():
                del kept[key]
        return Schedule(programs, asked_s, self._lead_s, is_whole and not self.may_have_lost_a_default)

    def keep_only(self, mrids: set[str]) -> None:
        self._controls = {mrid: control for mrid, control in self._controls.items() if mrid in mrids}

    async def respond(self, mrid: str, response: Response, at_s: float) -> None:
        """Only if the control asks for it."""
        control, is_2018 = self._controls[mrid], self._http.server_2018_compat
        code = translate_code_for_revision(ResponseCode(response), server_2018_compat=is_2018)
        if not (control.reply_to and response_required_allows(control.response_required, code)):
            return
        message = sep.DercontrolResponse(
            end_device_lfdi=bytes.fromhex(self.lfdi),
            status=code.value,
            subject=control.m_rid,
            created_date_time=sep.TimeType(value=int(at_s)),
            modes_responded=None if is_2018 else build_modes_responded(control.dercontrol_base),
        )
        try:
            await self._resources.post(control.reply_to, message)
        except Sep2ProtocolError as error:
            if error.status_code < HTTPStatus.INTERNAL_SERVER_ERROR:
                raise Refusal(str(error)) from None
            raise

    async def post_reading(self, zone: str, reading: Reading) -> None:
        """A figure that nobody has read is left out."""
        meters = [self._meter(zone, name, reading) for name in _UNITS if reading.figures[name] is not None]
        if not (meters and self._mirror_list):
            return
        # If the server has forgotten it, it is made anew.
        place = self._mirrors.pop(zone, "") or await self._resources.post(self._mirror_list, self._mirror(zone, meters))
        if not place:
            raise ConnectionError("it does not say where it keeps a mirror usage point")
        counts = {"all": len(meters), "results": len(meters)}
        await self._resources.post(place, sep.MirrorMeterReadingList(mirror_meter_reading=meters, **counts))
        self._mirrors[zone] = place

    async def close(self) -> None:
        await self._http.close()

    async def _assigned(self) -> tuple[dict[bytes, Any], bool]:
        """This end device's programs, by mRID, and whether none that it follows can be in an unreadable list."""
        resources = self._resources
        capability = await resources.get(self._settings.url.path or "/dcap", sep.DeviceCapability)
        self._mirror_list = capability.mirror_usage_point_list_link and capability.mirror_usage_point_list_link.href
        if capability.time_link:
            await self._read_clock(capability.time_link.href)
        _, devices = await resources.listed(capability.end_device_list_link, sep.EndDeviceList, "end_device")
        if not (device := next((each for each in devices if (each.l_fdi or b"").hex() == self.lfdi), None)):
            raise InputError(f"it lists no end device with the LFDI {self.lfdi}: have the utility register that")
        lists, rates_s = dict[bytes, list[Any]](), [capability.poll_rate]
        link = device.function_set_assignments_list_link
        _, listed = await resources.listed(link, sep.FunctionSetAssignmentsList, "function_set_assignments")

        async def read(key: bytes, link: Any) -> None:
            pages, lists[key] = await resources.listed(link, sep.DerprogramList, "derprogram")
            rates_s.extend(page.poll_rate for page in pages)

        def has_all() -> bool:
            names = {name for programs in lists.values() for program in programs for name in _names_of(program)}
            return all(each.name.casefold() in names for each in self._settings.program)

        reads = {each.m_rid.value: partial(read, each.m_rid.value, each.derprogram_list_link) for each in listed}
        ours = [key for key in reads if any(map(self._tables_of, self._assignments.get(key, ())))]
        unfound = await _read_together({key: reads.pop(key) for key in ours}, is_patient=True)
        unfound |= await _read_together(reads, is_patient=not has_all())
        if unfound and not lists:
            raise unfound.popitem()[1]
        self._warn("programs_not_found", [key.hex() for key in unfound])
        is_whole = not unfound or has_all()
        if not is_whole:  # the list that is missing may be the one that asks for frequent polls
            rates_s += [self.poll_s or RETRY_S, RETRY_S]
        self.poll_s, self._assignments = min(rates_s), {key: self._assignments.get(key, []) for key in unfound} | lists
        return {program.m_rid.value: program for own in self._assignments.values() for program in own}, is_whole

    async def _read_clock(self, href: str) -> None:
        """It tells whole seconds, at some moment before its answer. Only what that rules out is corrected."""
        asked_s = time.time()
        told_s = (await self._resources.get(href, sep.Time)).current_time.value
        least_s, most_s = told_s - time.time(), told_s + 1 - asked_s
        if not least_s <= self._lead_s <= most_s:
            self._lead_s = (least_s + most_s) / 2

    async def _read_controls(self, key: bytes, link: Any) -> None:
        _, self._lists[key] = await self._resources.listed(link, sep.DercontrolList, "dercontrol")

    async def _read_default(self, key: bytes, link: Any) -> None:
        try:
            self._defaults[key] = link and await self._resources.get(link.href, sep.DefaultDercontrol)
            self._missed_s.pop(key, None)
        except NotFound:
            if time.monotonic() > self._missed_s.setdefault(key, time.monotonic()) + _GONE_AFTER_S:
                self._defaults[key] = None

    def _tables_of(self, program: Any) -> list[ProgramSettings]:
        return [each for each in self._settings.program if each.name.casefold() in _names_of(program)]

    def _program(self, key: bytes, program: Any, table: ProgramSettings | None) -> Program:
        controls = tuple(_control(each, table) for each in self._lists.get(key, ()))
        default_shares = _limits_in(default.dercontrol_base, table)[0] if (default := self._defaults.get(key)) else ()
        return Program(table.zones if table else (), program.primacy.value, controls, default_shares)

    def _warn(self, event: str, programs: list[str], **more: Any) -> None:
        if programs and programs != self._warned.get(event):
            log(event, level="warning", programs=programs, **more)
        self._warned[event] = programs

    def _mrid(self, *names: str) -> Any:
        return sep.MRidtype(value=hashlib.blake2b(repr((self.lfdi, *names)).encode(), digest_size=16).digest())

    def _mirror(self, zone: str, meters: list[Any]) -> Any:
        return sep.MirrorUsagePoint(
            m_rid=self._mrid(zone),
            description=zone[:32],
            role_flags=sep.RoleFlagsType(value=_ROLE_DER),
            service_category_kind=sep.ServiceKind(value=0),
            status=1,
            device_lfdi=bytes.fromhex(self.lfdi),
            mirror_meter_reading=meters,
        )

    def _meter(self, zone: str, name: str, reading: Reading) -> Any:
        period = sep.DateTimeInterval(duration=0, start=sep.TimeType(value=round(reading.unix_s + self._lead_s)))
        value, flags = round(1000 * (reading.figures[name] or 0)), _QUALITY_FLAGS[reading.quality]
        return sep.MirrorMeterReading1(
            m_rid=self._mrid(zone, name),
            description=name,
            reading=sep.Reading1(value=value, quality_flags=flags, time_period=period),
            reading_type=sep.ReadingType1(
                accumulation_behaviour=sep.AccumulationBehaviourType(value=_INSTANTANEOUS),
                flow_direction=sep.FlowDirectionType(value=_RECEIVED_FROM_CUSTOMER),
                kind=sep.KindType(value=_KIND_POWER),
                power_of_ten_multiplier=sep.PowerOfTenMultiplierType(value=0),
                uom=sep.UomType(value=_UNITS[name]),
            ),
        )


async def _read_together(
    reads: Mapping[bytes, Callable[[], Awaitable[None]]], is_patient: bool = False
) -> dict[bytes, Exception]:
    """Why any has failed. Whatever is wrong with one list must hold up no other."""
    deadline_s = None if is_patient else asyncio.get_running_loop().time() + _OTHERS_LIST_S
    turns, errors = asyncio.Semaphore(_READS_AT_ONCE), dict[bytes, Exception]()

    async def attempt(key: bytes) -> None:
        try:
            async with asyncio.timeout_at(deadline_s), turns:
                await reads[key]()
        except Exception as error:
            errors[key] = error

    await asyncio.gather(*map(attempt, reads))
    return {key: errors[key] for key in reads if key in errors}


def _names_of(program: Any) -> set[str]:
    return {program.m_rid.value.hex(), (program.description or "").casefold()} - {""}


def _control(control: Any, table: ProgramSettings | None) -> Control:
    start_s = control.interval.start.value
    times = start_s, start_s + control.interval.duration, control.creation_time.value
    standing = _STANDINGS.get(control.event_status.current_status, Standing.SCHEDULED)
    categories = int.from_bytes(control.device_category.value) if control.device_category else 0
    if categories and not categories & _CATEGORIES:
        standing = Standing.FOR_OTHERS
    return Control(control.m_rid.value.hex(), *_limits_in(control.dercontrol_base, table), *times, standing)


def _limits_in(base: Any, table: ProgramSettings | None) -> tuple[Shares, bool]:
    """And whether it asks for nothing else."""
    shares = dict[str, float]()
    if percent := base.op_mod_max_lim_w:
        shares[_IN_PERCENT] = 1.0 if percent.disabled else percent.value / 10_000
    for name, (value, multiplier) in doe_limits(base).items():
        if name in _IN_WATTS and table and table.rated_kw:
            shares[name] = value * 10.0**multiplier / 1000 / table.rated_kw
    followed = {*shares, *(name for name in _IDLE_IF_TRUE if getattr(base, name))}
    is_supported = bool(shares) and followed >= {*get_active_mode_names(base), *_modes_in(base)}
    return tuple((mode, round(min(max(share, 0), 1), 4)) for mode, share in shares.items()), is_supported


def _modes_in(base: Any) -> list[str]:
    return [name for name, value in base if name.startswith("op_mod") and value is not None]
