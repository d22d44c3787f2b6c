"""An inverter's SunSpec points by name, in their own units. pysunspec2 knows the models; pymodbus carries them."""

import struct
from collections.abc import Iterable
from typing import Any

from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException
from sunspec2.modbus.client import SunSpecModbusClientDevice, SunSpecModbusClientError

from fairvolt.wire.addresses import Address, address_text

_LAST_TIMEOUT_S = 3.0
_MOST_SCALE_FACTOR = 10
_MOST_MODELS = 200


class InverterError(Exception):
    """Its argument says what the inverter did, or failed to do."""


class Registers(SunSpecModbusClientDevice):
    """It keeps one connection, since some inverters allow no more."""

    def __init__(self, address: Address, unit: int, first_timeout_s: float) -> None:
        """A read is tried briefly, twice, so that a dead connection does not cost the lease, and then with patience.

        A write is tried once, since its scale factor may have changed by the next time.
        """
        super().__init__()
        self.writes = 0
        self._read_error: InverterError | None = None  # `scan` hides it
        self._client: ModbusTcpClient | None = None
        self._timeouts_s = first_timeout_s, first_timeout_s, max(first_timeout_s, _LAST_TIMEOUT_S)
        self._address, self._unit, self._name = address, unit, address_text(address)

    def discover(self) -> None:
        self._read_error = None
        try:
            self.scan(lambda _: len(self.model_list) < _MOST_MODELS, connect=False, full_model_read=False)
        except SunSpecModbusClientError as error:
            cause = self._read_error or "its registers are not a SunSpec map"
            raise InverterError(f"found no inverter at {self._name}, unit {self._unit}: {cause}") from error

    def has(self, model: int) -> bool:
        return model in self.models

    def fetch(self, model: int, names: Iterable[str]) -> dict[str, Any]:
        """One request, which takes each value with its scale factor. None stands for "not implemented"."""
        group = self.models[model][0]
        wanted = {name: group.points[name] for name in names}
        points = [*wanted.values(), *(group.points[point.sf] for point in wanted.values() if point.sf)]
        first = min(point.offset for point in points)
        data = self.read(group.model_addr + first, max(point.offset + point.len for point in points) - first)
        for point in points:
            point.set_mb(data[2 * (point.offset - first) :])
        return {name: self._scaled(model, name) for name in wanted}

    def step(self, model: int, name: str) -> float | None:
        """The least change that the point could show when it was last fetched."""
        points = self.models[model][0].points
        exponent = points[points[name].sf].value if points[name].sf else 0
        return None if exponent is None or abs(exponent) > _MOST_SCALE_FACTOR else 10.0**exponent

    def store(self, model: int, name: str, value: float) -> float:
        """With the scale factor last fetched, and rounded toward 0. Returns what was written."""
        group, step = self.models[model][0], self.step(model, name)
        if step is None:
            raise InverterError(f"the scale factor of {name} is not implemented")
        point, count = group.points[name], int(round(value / step, 6))
        try:
            data = point.info.to_data(count, 2 * point.len)
        except struct.error as error:
            raise InverterError(f"{name} cannot hold {value:g}") from error
        self.write(group.model_addr + point.offset, data)
        return count * step

    def read(self, addr: float, count: float) -> bytes:
        try:
            words = self._request("read", ModbusTcpClient.read_holding_registers, int(addr), count=int(count)).registers
        except InverterError as error:
            self._read_error = error
            raise
        if len(words) != count:
            raise InverterError(f"it answered a read of {count} registers with {len(words)}")
        return b"".join(word.to_bytes(2) for word in words)

    def write(self, addr: int, data: bytes) -> None:
        self.writes += 1
        words = [int.from_bytes(data[at : at + 2]) for at in range(0, len(data), 2)]
        self._request("write", ModbusTcpClient.write_registers, addr, values=words)

    def close(self) -> None:
        if self._client:
            self._client.close()
        self._client = None

    def _scaled(self, model: int, name: str) -> Any:
        value, step = self.models[model][0].points[name].value, self.step(model, name)
        return None if value is None or step is None else value if step == 1 else value * step

    def _request(self, verb: str, send: Any, address: int, **arguments: Any) -> Any:
        for timeout_s in self._timeouts_s[: None if verb == "read" else 1]:
            try:
                name, port = self._address
                self._client = self._client or ModbusTcpClient(name, port=port, timeout=timeout_s, retries=0)
                answer = send(self._client, address, device_id=self._unit, **arguments)
                break
            except (ModbusException, OSError):
                self.close()  # or a late answer would be taken for the next one's
        else:
            raise InverterError(f"no answer from the inverter at {self._name}")
        if answer.isError():
            raise InverterError(
                f"it refused to {verb} register {address}, with Modbus exception {answer.exception_code}"
            )
        return answer
