"""An inverter's SunSpec points by name, in their own units. pysunspec2 knows the models; pymodbus carries them."""

import contextlib
import math
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from pymodbus.constants import ExcCodes
from pymodbus.exceptions import ModbusException
from sunspec2.device import ModelError
from sunspec2.modbus.client import SunSpecModbusClientDevice, SunSpecModbusClientError

from fairvolt.agent.connection import Connection
from fairvolt.agent.models import HEAD_REGISTERS, scanned_model
from fairvolt.agent.points import Point
from fairvolt.wire.addresses import Address, address_text

_LAST_TIMEOUT_S = 10.0  # as Fronius asks
_QUICK_ANSWERS = 40  # in a row, which is three polls or more: then it needs that patience no longer
_BUSY_PAUSE_S = 0.1
_BUSY = (
    ExcCodes.DEVICE_FAILURE,  # a GEN24 answers so just after a write
    ExcCodes.ACKNOWLEDGE,
    ExcCodes.DEVICE_BUSY,
    ExcCodes.MEMORY_PARITY_ERROR,
    ExcCodes.GATEWAY_PATH_UNAVIABLE,
    ExcCodes.GATEWAY_NO_RESPONSE,
)
_MEANINGS = {1: "it lacks that function", 2: "no such register", 3: "a value that it does not take", 6: "busy"}
_MOST_SCALE_FACTOR = 10
_MOST_MODELS = 200
_MOST_READ, _ADDRESSES = 125, 2**16  # registers, by Modbus
_SAVING_S, _WAITING_POLL_S = 2.0, 0.2

Values = dict[Point, Any]


class InverterError(Exception):
    """Its argument says what the inverter did, or failed to do."""


class Refused(InverterError):
    """It answered with a Modbus exception."""

    def __init__(self, what: str, code: int) -> None:
        meaning = f" ({_MEANINGS[code]})" if code in _MEANINGS else ""
        super().__init__(f"it refused to {what}, with Modbus exception {code}{meaning}")
        self.for_good, self.of_value = code not in _BUSY, code == ExcCodes.ILLEGAL_VALUE


class Unanswered(InverterError):
    pass


class Fenced(InverterError):
    """Nothing was sent, since this box may not write just now."""

    def __init__(self, why: str = "it writes nothing until its neighbors have confirmed its record") -> None:
        super().__init__(why)


class Registers(SunSpecModbusClientDevice):
    """It keeps one connection, since some inverters allow no more.

    A read begins at its model's id and length where it can. Those show a map that has moved, and a frame of zeros.
    """

    def __init__(self, address: Address, unit: int, first_timeout_s: float, may_write: Callable[[], bool]) -> None:
        """A read is tried briefly, twice, so that a dead connection does not cost the lease, and then with patience.

        A write is tried once, since its scale factor may have changed by the next time.
        """
        super().__init__(model_class=scanned_model)
        self.may_write, self.writes = may_write, 0
        self.setting_writes = 0  # of those writes, the ones that may have worn its flash
        self.check: Callable[[], None] = lambda: None  # raises Fenced if not even a read may be sent
        self.sent_s = self.asked_s = time.monotonic()  # when the last request began, and when it ended
        self.stored_s: dict[Point, float] = {}  # when the last write that each took began
        self.unreadable: set[Point] = set()
        self._read_error: InverterError | None = None  # `scan` hides it
        self.has_moved = False  # its map, since the scan
        self._blank: set[tuple[int, ...]] = set()  # spans that truly held only zeros when they were last read
        self._with_holes: set[int] = set()  # models that cannot be read from their heads on
        self._attend: Callable[[bool], None] | None = None
        self._client: Connection | None = None
        self._quick_answers = 0
        self._timeouts_s = first_timeout_s, first_timeout_s, max(first_timeout_s, _LAST_TIMEOUT_S)
        self._address, self._unit, self._name = address, unit, address_text(address)

    def discover(self) -> None:
        self._read_error, self.has_moved = None, False
        self.unreadable, self._blank, self._with_holes = set(), set(), set()
        try:
            self.scan(lambda _: len(self.model_list) < _MOST_MODELS, connect=False, full_model_read=False)
        except (SunSpecModbusClientError, ModelError, Refused) as error:
            if not self.model_list:
                cause = self._read_error or "its registers are not a SunSpec map"
                raise InverterError(f"found no inverter at {self._name}, unit {self._unit}: {cause}") from error
            if isinstance(error, Refused) and not error.for_good:  # else its map only ends badly
                raise
        except Unanswered:
            if not (self.model_list and self._ends_in_silence()):
                raise

    def has(self, model: int) -> bool:
        return model in self.models

    def rows(self, model: int, group: str) -> list[str]:
        """How the names begin in each row of a repeating group."""
        count = len(self.models[model][0].groups.get(group, ())) if self.has(model) else 0
        return [f"{group}.{row}." for row in range(count)]

    def names(self, model: int, group: str) -> list[str]:
        """Of the points in each of those rows."""
        return [*self.models[model][0].groups[group][0].points]

    def fetch(self, wanted: Iterable[Point]) -> Values:
        """A request for each model that it has. None stands for "not implemented" or unreadable."""
        present = [point for point in wanted if self.has(point[0]) and self._is_inside_model(point)]
        values: Values = {}
        for model in dict.fromkeys(model for model, _ in present):
            own = [point for point in present if point[0] == model]
            self._load([*own, *filter(None, map(self._factor, own))])
            values |= {point: self._scaled(point) for point in own}
        return values

    def implemented(self, candidates: Iterable[Point]) -> Values:
        """Those that have a value. Raises while it is busy, which says nothing of what it has."""
        found = self.fetch(candidates := list(candidates))
        return {point: found[point] for point in candidates if found.get(point) is not None}

    def step(self, point: Point) -> float | None:
        """The least change that the point could show when it was last fetched."""
        exponent = self._point(factor).value if (factor := self._factor(point)) else 0
        return None if exponent is None or abs(exponent) > _MOST_SCALE_FACTOR else 10.0**exponent

    def rounded(self, point: Point, value: float) -> float:
        """Toward 0, with the scale factor last fetched."""
        if (step := self.step(point)) is None:
            raise InverterError(f"the scale factor of {point[1]} is not implemented")
        return int(round(value / step, 6)) * step

    def store(self, adjacent: Values) -> None:
        """In one request, so that the inverter never holds one without the other."""
        try:
            self.write(*self._encoded(adjacent))
        except Refused as refusal:
            refusal.args = (f"{refusal}, at {' and '.join(name for _, name in adjacent)}",)
            raise
        self.stored_s |= dict.fromkeys(adjacent, self.sent_s)

    def store_setting(self, adjacent: Values, store: Callable[[Values], bool] | None = None) -> bool:
        """Whether it then shows a change. One that saves to flash first may answer late, or show the value late.

        `store` stands in for `store_slowly`, where another write must go with this one.
        """
        self._give_way(before_write=True)
        before = self.fetch(adjacent)
        is_answered = (store or self.store_slowly)(adjacent)
        is_shown = self.wait_for(lambda: self.fetch(adjacent) != before, _SAVING_S)
        if not (is_answered or is_shown):
            raise self._no_answer
        return is_shown

    def store_slowly(self, adjacent: Values) -> bool:
        """A write that goes to flash. False if its answer did not come in time, though it may have been taken."""
        writes = self.writes
        try:
            self.store(adjacent)
        except Unanswered:
            return False
        finally:
            self.setting_writes += self.writes - writes
        return True

    def wait_for(self, is_shown: Callable[[], bool], longest_s: float) -> bool:
        until_s = time.monotonic() + longest_s
        while not (shown := is_shown()) and time.monotonic() < until_s:
            time.sleep(_WAITING_POLL_S)
        return shown

    @contextlib.contextmanager
    def giving_way_to(self, attend: Callable[[bool], None] | None) -> Iterator[None]:
        """For long work. `attend` runs between its requests, is told whether a write is next, and may make its own."""
        earlier, self._attend = self._attend, attend
        try:
            yield
        finally:
            self._attend = earlier

    @contextlib.contextmanager
    def undoing(self) -> Iterator[None]:
        """Each write is as by `undo`."""
        earlier, self.may_write = self.may_write, lambda: True
        try:
            yield
        finally:
            self.may_write = earlier

    def undo(self, adjacent: Values) -> None:
        """Like `store`, but for a box that may not write. Only to end a command, or take a late write back."""
        self._write(*self._encoded(adjacent), may_write=lambda: True)

    def read(self, addr: float, count: float) -> bytes:
        """Some inverters answer with all zeros when they time out inside."""
        span = int(addr), int(count)
        if not self.model_list and self._read_error and not isinstance(self._read_error, Refused):
            raise self._read_error  # `scan` would wait as long again at each other place where a map may begin
        try:
            return data if any(data := self._read(*span)) else self._read(*span)
        except InverterError as error:
            self._read_error = error
            raise

    def read_if_readable(self, address: int, count: int) -> bytes:
        try:
            return self.read(address, count)
        except Refused as refusal:
            if not refusal.for_good:
                raise
            return b""

    def write(self, addr: int, data: bytes) -> None:
        self._write(addr, data, self.may_write)

    def close(self) -> None:
        if self._client:
            self._client.close()
        self._client = None

    @property
    def _no_answer(self) -> Unanswered:
        return Unanswered(f"no answer from the inverter at {self._name}")

    def _ends_in_silence(self) -> bool:
        """A map may lack its end mark, and ignore a read behind it. An outage would not spare its start, in turns."""
        last = self.model_list[-1]
        end = last.model_addr + HEAD_REGISTERS + int.from_bytes(last.scanned_head[2:])
        for _ in range(2):
            self._read(self.base_addr, HEAD_REGISTERS, tries=1)
            with contextlib.suppress(Unanswered):
                self._read(end, HEAD_REGISTERS, tries=1)
                return False
        return bool(self._read(self.base_addr, HEAD_REGISTERS, tries=1))

    def _give_way(self, before_write: bool) -> None:
        if attend := self._attend:
            with self.giving_way_to(None):
                attend(before_write)

    def _encoded(self, adjacent: Values) -> tuple[int, bytes]:
        data = b""
        for point, value in adjacent.items():
            held, count = self._point(point), round(self.rounded(point, value) / (self.step(point) or 1))
            try:
                data += held.info.to_data(count, 2 * held.len)
            except struct.error as error:
                raise InverterError(f"{point[1]} cannot hold {value:g}") from error
        return self._address_of(next(iter(adjacent))), data

    def _write(self, address: int, data: bytes, may_write: Callable[[], bool]) -> None:
        def check_leave() -> None:
            if not may_write():
                raise Fenced
            self.check()

        def check() -> None:
            check_leave()
            if not self._is_checked(model):
                raise self._no_answer

        model = next(model for model in reversed(self.model_list) if model.model_addr <= address)
        if not self._is_checked(model):
            check_leave()
            self._require_head(model)
        words = [word for (word,) in struct.iter_unpack(">H", data)]
        self._request("write", Connection.write_registers, check, address, tries=1, values=words)

    def _load(self, points: Sequence[Point]) -> None:
        """In as few requests as Modbus allows, so that each value comes with its scale factor if it can."""
        left = sorted(set(points), key=self._address_of)
        while left:
            end = self._address_of(left[0]) + _MOST_READ
            near = [point for point in left if self._address_of(point) + self._point(point).len <= end]
            self._load_near(near)
            left = left[len(near) :]

    def _load_near(self, points: Sequence[Point]) -> None:
        """One by one in a model that has holes among them."""
        model = points[0][0]
        if model not in self._with_holes:
            if self._load_span(points):
                return
            self._with_holes.add(model)
        if not any(each == model for each, _ in self.unreadable) and self._load_span(points):
            return
        for point in points:
            if point not in self.unreadable and not self._load_span([point]):
                self.unreadable.add(point)
                self._point(point).set_value(None)

    def _load_span(self, points: Sequence[Point]) -> bool:
        """False if it refuses that for good."""
        self._give_way(before_write=False)
        held, model = {self._address_of(point): self._point(point) for point in points}, self.models[points[0][0]][0]
        first, end = model.model_addr, max(address + point.len for address, point in held.items())
        try:
            if end - first <= _MOST_READ and model.model_id not in self._with_holes:
                data = self._read_with_body(model, end - first, held.values())
            else:
                data = self._read_inside(model, first := min(held), end - first)
        except Refused as refusal:
            if not refusal.for_good:
                raise
            self._require_head(model)  # a map that has shrunk refuses too
            return False
        for address, point in held.items():
            point.set_value(None)  # or text that is not UTF-8 would leave the last value
            point.set_mb(data[2 * (address - first) :])
            point.model.error_info = ""  # it would grow at each poll
        return True

    def _read_from_head(self, model: Any, count: int) -> bytes:
        for _ in range(0 if self.has_moved else 2):  # one frame may be bad
            if (data := self._read(model.model_addr, count)).startswith(model.scanned_head):
                if self._client:
                    self._client.checked_models.add(model.model_id)
                return data
        if not (self.has_moved or any(data)):
            raise InverterError("it answers with all zeros")
        raise self._moved()

    def _read_with_body(self, model: Any, count: int, held: Iterable[Any]) -> bytes:
        """A gateway may know the head and not the values. New zeros must come twice, and leave its scale factors."""
        span, data = (model.model_addr, count), self._read_from_head(model, count)
        if _has_no_body(data) and span not in self._blank:
            data = self._read_from_head(model, count)
            if _has_no_body(data) and any(point.value for point in held if point.pdef["type"] == "sunssf"):
                raise InverterError(f"it answers with all zeros in model {model.model_id}")
        self._blank = self._blank | {span} if _has_no_body(data) else self._blank - {span}
        return data

    def _read_inside(self, model: Any, *span: int) -> bytes:
        """Zeros are believed only if they come both before and after a sound answer."""
        data = self._read(*span)
        are_new_zeros = not any(data) and span not in self._blank
        if are_new_zeros or not self._is_checked(model):
            self._require_head(model)
        if are_new_zeros:
            data = self._read(*span)
        self._blank = self._blank - {span} if any(data) else self._blank | {span}
        return data

    def _require_head(self, model: Any) -> None:
        try:
            self._read_from_head(model, HEAD_REGISTERS)
        except Refused as refusal:
            raise self._moved() if refusal.for_good else refusal from None

    def _is_checked(self, model: Any) -> bool:
        return bool(self._client and model.model_id in self._client.checked_models and not self.has_moved)

    def _moved(self) -> InverterError:
        self.has_moved = True
        return InverterError("its SunSpec map has moved")

    def _point(self, point: Point) -> Any:
        group, (*row, name) = self.models[point[0]][0], point[1].split(".")
        return (group.groups[row[0]][int(row[1])] if row else group).points[name]

    def _factor(self, point: Point) -> Point | None:
        return (point[0], name) if (name := self._point(point).sf) else None

    def _is_inside_model(self, point: Point) -> bool:
        """Behind the end of a model that is shorter than its definition lie another model's registers."""
        held = map(self._point, filter(None, (point, self._factor(point))))
        return all(each.offset + each.len <= HEAD_REGISTERS + self.models[point[0]][0].model_len for each in held)

    def _address_of(self, point: Point) -> int:
        return self.models[point[0]][0].model_addr + self._point(point).offset

    def _scaled(self, point: Point) -> Any:
        value, step = self._point(point).value, self.step(point)
        if value is None or step is None or (isinstance(value, float) and not math.isfinite(value)):
            return None
        return value if step == 1 else value * step

    def _read(self, address: int, count: int, tries: int | None = None) -> bytes:
        if count > _MOST_READ or address + count > _ADDRESSES:  # as the inverter would, if pymodbus could ask
            raise Refused(f"read register {address}", ExcCodes.ILLEGAL_ADDRESS)
        words = self._request(
            "read", Connection.read_holding_registers, self.check, address, tries, count=count
        ).registers
        if len(words) != count:
            raise InverterError(f"it answered a read of {count} registers with {len(words)}")
        return b"".join(word.to_bytes(2) for word in words)

    def _request(
        self, verb: str, send: Any, check: Callable[[], None], address: int, tries: int | None, **arguments: Any
    ) -> Any:
        failure: InverterError
        for timeout_s in self._timeouts_s[:tries]:
            check()
            began_s, connected = time.monotonic(), False
            try:
                if not self._client:
                    self._client, self._quick_answers = Connection(self._address, timeout_s), 0
                self._client.resend_s, self._client.check = timeout_s, check
                if not (connected := self._client.connect()):
                    raise ConnectionError
                answer = send(self._client, address, device_id=self._unit, **arguments)
            except (Fenced, Unanswered):
                self.close()
                raise
            except (ModbusException, OSError):
                failure = self._no_answer
                if flaw := connected and self._client and self._client.flaw:
                    failure = Unanswered(f"the inverter at {self._name} answers with {flaw}")
                self.close()  # or a late answer would be taken for the next one's
                continue
            finally:  # even a request that was withdrawn may have left, if this process froze over it
                self.sent_s, self.asked_s = began_s, time.monotonic()
                self.writes += connected and verb == "write"
            self._end_needless_patience()
            if not answer.isError():
                return answer
            failure = refusal = Refused(f"{verb} register {address}", answer.exception_code)
            if refusal.for_good:
                break
            time.sleep(_BUSY_PAUSE_S)
        raise failure

    def _end_needless_patience(self) -> None:
        """A connection keeps the timeout that it was made with, and would wait that long for a request that is lost."""
        brief_s = self._timeouts_s[0]
        self._quick_answers = (self._quick_answers + 1) * (self.asked_s - self.sent_s < brief_s)
        if self._quick_answers >= _QUICK_ANSWERS and self._client and self._client.timeout_s > brief_s:
            self.close()


def _has_no_body(data: bytes) -> bool:
    return not any(data[2 * HEAD_REGISTERS :])
