"""Blocks with fewer or more devices. Those that joined a region during the run are always its last."""

from dataclasses import fields, replace

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.scenario.model import Devices, Scenario
from fairvolt.units import Array

_OF_THE_REGION = ("steppers", "lag_s")


def share_of(block: Block, rows: Array) -> Block:
    """The block of these devices, given in rising order. If they are consecutive, nothing is copied."""
    if len(rows) == block.v_pu.shape[1]:
        return block
    chosen = slice(rows[0], rows[-1] + 1) if rows[-1] - rows[0] == len(rows) - 1 else rows
    columns: dict = {name: column[:, chosen] for name, column in _device_columns(block).items()}
    return replace(block, **columns)


def padded(block: Block, devices: Devices, v_pu: Array) -> Block:
    """The block with the devices that had not yet joined, absent at the voltages `v_pu` of their buses."""
    have = block.v_pu.shape[1]
    absent = {"v_pu": v_pu[:, have:], "read_pu": v_pu[:, have:], "soc": devices.soc[have:], "scale": 1}
    absent |= {"command_age_ticks": 255, "soc_estimate": np.nan, "total_kvar": np.nan}
    columns: dict = {}
    for name, column in _device_columns(block).items():
        columns[name] = np.empty((len(block), len(devices)), column.dtype)
        columns[name][:, :have], columns[name][:, have:] = column, absent.get(name, 0)
    return replace(block, **columns)


def is_installed(region: Scenario, block: Block, row: int) -> Array:
    """For each device: it is of the tables, or has had its first enrollment."""
    return region.in_table | block.enrolled[row] | (block.version[row] > 0)


def _device_columns(block: Block) -> dict:
    return {item.name: getattr(block, item.name) for item in fields(Block)[1:] if item.name not in _OF_THE_REGION}
