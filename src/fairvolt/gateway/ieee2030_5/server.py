"""The requests to a utility's server, and what its resources mean here."""

import hashlib
import time
from collections.abc import Mapping
from typing import Any

from py20305.client.errors import Sep2ProtocolError
from py20305.client.http import Sep2Client
from py20305.client.retry import RetryPolicy
from py20305.client.tls import TlsConfig, create_ssl_context
from py20305.events.modes_bitmask import get_active_mode_names
from py20305.events.response import ResponseCode, ResponseTracker, post_der_response
from py20305.models import sep
from py20305.models.csipaus.elements import doe_limits
from py20305.security.identity import compute_lfdi

from fairvolt.errors import InputError
from fairvolt.gateway.ieee2030_5.responses import Response
from fairvolt.gateway.ieee2030_5.schedule import Control, Program, Standing
from fairvolt.gateway.readings import Quality, Reading
from fairvolt.gateway.settings import Ieee2030Settings, ProgramSettings
from fairvolt.logs import log

_STANDINGS = {2: Standing.CANCELLED, 3: Standing.CANCELLED, 4: Standing.SUPERSEDED}
_IN_PERCENT, _IN_WATTS = "op_mod_max_lim_w", ("opModGenLimW", "opModExpLimW")
_IDLE_IF_TRUE = "op_mod_connect", "op_mod_energize"
_SAME_CLOCK_S = 2.0  # the server tells whole seconds, so a smaller difference would only shake the schedule
_UNITS = {"kw": 38, "kvar": 63}  # watts and vars
_ROLE_DER, _KIND_POWER, _INSTANTANEOUS, _RECEIVED_FROM_CUSTOMER = b"\x00\x49", 37, 12, 19
_QUALITY_FLAGS = {Quality.GOOD: b"\x00\x01", Quality.PARTIAL: b"\x00\x10"}  # valid, and questionable
_GONE = 204, 404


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
        self.poll_s = 0.0  # as the server asks
        self._lead_s = 0.0  # of its clock
        self._controls: dict[str, Any] = {}  # by mRID, as it has sent them
        self._responses, self._mirror_list = ResponseTracker(), ""
        self._mirrors: dict[str, str] = {}  # by zone
        self._missing: list[str] = []

    async def programs(self) -> list[Program]:
        """All or nothing, since a control that is left out counts as cancelled."""
        capability = await self._http.get(self._settings.url.path or "/dcap", sep.DeviceCapability)
        self._mirror_list = capability.mirror_usage_point_list_link and capability.mirror_usage_point_list_link.href
        if capability.time_link:
            lead_s = (await self._http.get(capability.time_link.href, sep.Time)).current_time.value + 0.5 - time.time()
            self._lead_s = round(lead_s) if abs(lead_s - self._lead_s) > _SAME_CLOCK_S else self._lead_s
        devices = await self._listed(capability.end_device_list_link, sep.EndDeviceList, "end_device")
        if not (device := next((each for each in devices if (each.l_fdi or b"").hex() == self.lfdi), None)):
            raise InputError(f"it lists no end device with the LFDI {self.lfdi}: have the utility register that")
        found, rates_s = dict[bytes, Any](), [capability.poll_rate]
        link = device.function_set_assignments_list_link
        for each in await self._listed(link, sep.FunctionSetAssignmentsList, "function_set_assignments"):
            for page in await self._pages(each.derprogram_list_link, sep.DerprogramList):
                found |= {program.m_rid.value: program for program in page.derprogram}
                rates_s.append(page.poll_rate)
        self.poll_s = min(rates_s)
        names = {name for program in found.values() for name in _names_of(program)}
        missing = [each.name for each in self._settings.program if each.name.casefold() not in names]
        if missing and missing != self._missing:
            log("programs_missing", level="warning", programs=missing, on_server=sorted(names))
        self._missing = missing
        return [await self._program(program) for program in found.values()]

    def keep_only(self, mrids: set[str]) -> None:
        self._controls = {mrid: control for mrid, control in self._controls.items() if mrid in mrids}
        self._responses.retain_mrids({*map(bytes.fromhex, mrids)})

    async def respond(self, mrid: str, response: Response) -> bool:
        """Once, and only if the control asks for it. False if that has to be tried again."""
        control, failures = self._controls[mrid], list[str]()
        self._responses.observer = lambda *told: failures.extend(filter(None, told[4:]))
        at_s, lfdi = round(time.time() + self._lead_s), bytes.fromhex(self.lfdi)
        await post_der_response(self._http, control, ResponseCode(response), lfdi, self._responses, now_ts=at_s)
        return not failures

    async def post_readings(self, readings: Mapping[str, Reading]) -> None:
        """A figure that nobody has read is left out."""
        for zone, reading in readings.items() if self._mirror_list else ():
            if not (
                meters := [self._meter(zone, name, reading) for name in _UNITS if reading.figures[name] is not None]
            ):
                continue
            if zone not in self._mirrors:
                self._mirrors[zone] = await self._http.post(self._mirror_list, self._mirror(zone, meters))
            place = self._mirrors.pop(zone)  # if the server has forgotten it, it is made anew
            counts = {"all": len(meters), "results": len(meters)}
            await self._http.post(place, sep.MirrorMeterReadingList(mirror_meter_reading=meters, **counts))
            self._mirrors[zone] = place

    async def close(self) -> None:
        await self._http.close()

    async def _pages(self, link: Any, kind: type) -> list[Any]:
        return await self._http.get_list(link.href, kind) if link else []

    async def _listed(self, link: Any, kind: type, name: str) -> list[Any]:
        return [item for page in await self._pages(link, kind) for item in getattr(page, name)]

    async def _program(self, program: Any) -> Program:
        own = next((each for each in self._settings.program if each.name.casefold() in _names_of(program)), None)
        controls = await self._listed(program.dercontrol_list_link, sep.DercontrolList, "dercontrol")
        self._controls |= {control.m_rid.value.hex(): control for control in controls}
        default_share = None
        try:
            if link := program.default_dercontrol_link:
                default_share, _ = _limit_in(
                    (await self._http.get(link.href, sep.DefaultDercontrol)).dercontrol_base, own
                )
        except Sep2ProtocolError as error:
            if error.status_code not in _GONE:
                raise
        zones, scheduled = own.zones if own else (), tuple(self._control(each, own) for each in controls)
        return Program(zones, program.primacy.value, scheduled, default_share)

    def _control(self, control: Any, program: ProgramSettings | None) -> Control:
        start_s, created_s = (at.value - self._lead_s for at in (control.interval.start, control.creation_time))
        times = start_s, start_s + control.interval.duration, created_s
        standing = _STANDINGS.get(control.event_status.current_status, Standing.SCHEDULED)
        return Control(control.m_rid.value.hex(), *_limit_in(control.dercontrol_base, program), *times, standing)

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


def _names_of(program: Any) -> set[str]:
    return {program.m_rid.value.hex(), (program.description or "").casefold()} - {""}


def _limit_in(base: Any, program: ProgramSettings | None) -> tuple[float | None, bool]:
    """The lowest of its limits, and whether it asks for nothing else."""
    shares, followed = [], {name for name in _IDLE_IF_TRUE if getattr(base, name)}
    if percent := base.op_mod_max_lim_w:
        shares.append(1.0 if percent.disabled else percent.value / 10_000)
        followed.add(_IN_PERCENT)
    for name, (value, multiplier) in doe_limits(base).items():
        if name in _IN_WATTS and program and program.rated_kw:
            shares.append(value * 10.0**multiplier / 1000 / program.rated_kw)
            followed.add(name)
    share = round(min(max(min(shares), 0), 1), 4) if shares else None
    return share, share is not None and followed >= {*get_active_mode_names(base), *_modes_in(base)}


def _modes_in(base: Any) -> list[str]:
    return [name for name, value in base if name.startswith("op_mod") and value is not None]
