"""Where things lie in a record's folder."""

from pathlib import Path

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array

FORMAT = 1

INFO = "run.json"
SCENARIO = "scenario"
DEVICES = "devices.parquet"
SIGNALS = "signals"
EVENTS = "events.jsonl"
LIMITS = "limits.jsonl"
REQUESTS = "requests.jsonl"
JOINS = "joins.jsonl"
HEARING = "hearing.jsonl"
OTHER_HEARING = f"{SIGNALS}/hearing-*.jsonl"
HOSTS = "hosts.json"
KEPT_SUMMARY = "live-summary.json"
ACCOUNTS = "accounts.csv"
ACCOUNT_ARRAYS = "accounts.npz"
REPORT = "report.html"
CLUSTER = "cluster"
PILOT_FINDINGS, PILOT_LOG = "pilot.json", "agents.jsonl"

GROWING = (EVENTS, LIMITS, REQUESTS, JOINS, HEARING, OTHER_HEARING)
EVIDENCE = (SCENARIO, DEVICES, SIGNALS, HOSTS, PILOT_FINDINGS, PILOT_LOG, *GROWING)
AUDITED = (INFO, *EVIDENCE)  # all that the verdict of a full record rests on
DERIVED = ("summary.json", "series.npz", ACCOUNTS, ACCOUNT_ARRAYS, REPORT, "replay.json")

LIGHT_EVERY_TICKS = TICKS_PER_S

# The columns of a Block. The public ones are in DEVICES, beside `t_s` and `device`, and nowhere else.
PUBLIC_COLUMNS = {
    **dict.fromkeys(("v_pu", "cmd_kw", "cmd_kvar", "p_kw", "q_kvar", "soc"), np.dtype("f4")),
    "epoch": np.dtype("u4"),
}
SIGNAL_COLUMNS = {
    **dict.fromkeys(("read_pu", "sun_kw", "scale", "soc_estimate", "total_kvar", "ratio"), np.dtype("f4")),
    **dict.fromkeys(("enrolled", "running"), np.dtype("?")),
    **dict.fromkeys(("command_age_ticks", "transmissions", "why"), np.dtype("u1")),
    **dict.fromkeys(("silent_ticks", "messages", "sent_bytes"), np.dtype("u2")),
    "version": np.dtype("u4"),
    "steppers": np.dtype("i2"),
    "service": np.dtype("u1"),
    "curve": np.dtype("u8"),
    "lag_s": np.dtype("f4"),
    "job_kw": np.dtype("f4"),
    "limit_depth": np.dtype("f4"),
}
STORED_NAMES = {"steppers": "switches"}  # where a file has another name for a column
OPTIONAL_COLUMNS = ("service", "curve", "lag_s", "job_kw", "limit_depth")  # earlier records lack these


def region_prefix(region: Scenario) -> str:
    """A region is named by its first device, which no later event or joining device changes."""
    return prefix_of(region.devices.id)


def prefix_of(ids: Array) -> str:
    return f"region{ids[0] if len(ids) else 0:07}-"


def hearing_path(folder: Path, grid: int) -> Path:
    """That of a later grid process lies among its signals, so that it is copied with them from another machine."""
    return folder / (OTHER_HEARING.replace("*", str(grid)) if grid else HEARING)


def piece_paths(folder: Path, stem: str) -> tuple[Path, Path]:
    """A piece is some seconds of one region: a file of public columns and a file of signals."""
    return folder / DEVICES / f"{stem}.parquet", folder / SIGNALS / f"{stem}.arrow"


def for_arrow(path: Path) -> str:
    """In a relative path, Arrow takes `noon:1140` for an address and `~` for the home folder."""
    return str(path.absolute())
