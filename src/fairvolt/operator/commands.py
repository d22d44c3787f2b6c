"""What `enroll`, `retire`, `set-capacity` and `status` share: their options, their CSV file and their output."""

import argparse
import json
import os
import secrets
import signal
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from fairvolt.errors import CutShort, InputError
from fairvolt.files import append_lines, refuse_links
from fairvolt.operator.log import LOG_NAME, Json
from fairvolt.operator.patience import Patience

if TYPE_CHECKING:
    from fairvolt.operator.client import Client
    from fairvolt.wire.folder import ClusterFolder

ROWS_LIMIT = 200_000

_SHARES = ("soc", "soc_min", "soc_max", "soc_target", "soc_reserve", "efficiency", "scale")
EXIT_CODES = {"refused": 1, "retry": 3}
NOT_IN_FORCE = 4  # an agent has recorded it, but does not hold its inverter to it


def add_cluster_option(parser: argparse.ArgumentParser, required: bool = True) -> None:
    parser.add_argument(
        "--cluster", type=Path, required=required, metavar="DIR", help="the --out folder of `run` or of `prepare`"
    )
    parser.add_argument(
        "--through",
        action="append",
        metavar="BOX",
        help="reach all boxes through this one, as DEVICE or DEVICE@ADDRESS (default: those in through.txt, or none)",
    )


def add_token_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--token", type=Path, metavar="FILE", help="your token or personal key (default: token, or else read-token)"
    )


def add_options(parser: argparse.ArgumentParser, columns: str, changes: bool = True, timeout_s: int = 30) -> None:
    parser.add_argument("devices", nargs="*", metavar="DEVICE", help="names")
    parser.add_argument("--csv", type=Path, metavar="FILE", help=f"many devices: a column `device`{columns}")
    add_common_options(parser, changes, timeout_s)


def add_common_options(
    parser: argparse.ArgumentParser, changes: bool, timeout_s: int = 30, needs_cluster: bool = True
) -> None:
    add_cluster_option(parser, needs_cluster)
    add_token_option(parser)
    parser.add_argument(
        "--timeout", type=float, default=timeout_s, metavar="S", help=f"keep trying this long (default: {timeout_s})"
    )
    # For scripts; off because people read the default. It only changes what is printed, so no gain was measured and it
    # has no journal entry.
    parser.add_argument("--json", action="store_true", help="print a JSON object for each device")
    if changes:
        parser.add_argument("--id", metavar="ID", help="repeat the request with this id: it takes effect only once")
        # Frees a device whose record is lost everywhere, which otherwise waits for good; no gain was measured. Off
        # because it forgets that device's earlier changes. Use it once every copy is known to be gone, and state the
        # rating or retirement again. journal/bugs/reseed-undoes-findable-record.md
        parser.add_argument(
            "--reseed", action="store_true", help="if every copy of its record is lost, start again from the table"
        )
    parser.epilog = "Exit status: 0 done, 1 refused, 2 bad input, 3 not acknowledged, try again."
    if changes:
        parser.epilog += " On agents, 4: recorded, but not in force."


def read_rows(args: argparse.Namespace, texts: Sequence[str] = (), numbers: Sequence[str] = ()) -> list[Json]:
    """A row for each device, with the cells that are filled. An option fills those that the file leaves empty."""
    options = {name: value for name in (*texts, *numbers) if (value := getattr(args, name, None)) is not None}
    if bool(args.devices) == bool(args.csv):
        raise InputError("give either the names of devices or --csv FILE")
    if args.devices:
        return [{**options, "device": name} for name in dict.fromkeys(args.devices)]
    from fairvolt.scenario.csv_table import read_table
    from fairvolt.scenario.problems import Problems

    problems = Problems()
    table = read_table(args.csv, ["device"], [*texts, *numbers], max_rows=ROWS_LIMIT, problems=problems)
    columns = {"device": table.names("device"), **{name: table.text(name) for name in texts}}
    for name in numbers:
        high = 1 if name in _SHARES[:-1] else 1e6
        columns[name] = table.numbers(name, 0, high, needed=False, default=-1, share=name in _SHARES)
    problems.raise_any()
    if not len(table):
        raise InputError(f"{args.csv}: there are no devices")
    if numbers and table.ignored:
        print(f"warning: {args.csv}: these columns are not read: {str(table.ignored)[1:-1]}", file=sys.stderr)
    rows = zip(*(column.tolist() for column in columns.values()), strict=True)
    return [
        options | {name: cell for name, cell in zip(columns, row, strict=True) if cell not in ("", -1)} for row in rows
    ]


def connect(args: argparse.Namespace) -> "Client":
    from fairvolt.operator.client import Client

    check_timeout(args)
    return Client(cluster_folder(args), args.token)


def check_timeout(args: argparse.Namespace) -> None:
    if not 0 <= args.timeout <= 1e6:
        raise InputError(f"--timeout: must be from 0 to 1,000,000 seconds, not {args.timeout}")


def cluster_folder(args: argparse.Namespace) -> "ClusterFolder":
    from fairvolt.wire.folder import ClusterFolder

    folder = ClusterFolder(cluster_path(args))
    folder.through = getattr(args, "through", None) or []
    if not os.path.exists(folder.plan_path):
        raise InputError(f"{args.cluster}: holds no cluster yet; give the --out folder of `run` or of `prepare`")
    if not (folder.path / "token").exists() and (folder.path.parent / "run.json").exists():
        raise InputError(f"{args.cluster}: that run has ended")
    return folder


def change(args: argparse.Namespace, kind: str, rows: Sequence[Json], installs: Sequence[Json] = ()) -> int:
    """Send each row as a request of this kind, after installing the devices that are described."""
    from fairvolt.host.api_messages import parse_request
    from fairvolt.operator.bulk import Bulk
    from fairvolt.operator.settling import settle
    from fairvolt.wire.service import allow_many_sockets

    request_id = secrets.token_hex(8) if args.id is None else args.id
    requests = [{"id": request_id, "kind": kind, **row, **({"reseed": True} if args.reseed else {})} for row in rows]
    for request in requests:
        try:
            parse_request(request, 0)
        except InputError as error:
            raise InputError(f"{request['device']!r}: {error}") from None
    client, described = connect(args), {device["device"]: device for device in installs}
    record = cluster_path(args).absolute().parent
    log = record / LOG_NAME if (record / "run.json").exists() else None
    refuse_links(record, [LOG_NAME])  # while nothing has been sent
    allow_many_sockets()

    def note(lines: list[Json]) -> None:
        if log and lines:
            append_lines(log, [line | {"device": client.true_name(line["device"])} for line in lines])

    client.patience = Patience(args.timeout)
    bulk = Bulk(client, requests, partial(settle, client, args.id is None, note))
    if args.id is None:  # shown first, since a command that is killed can show nothing
        print(f"If this is cut short, repeat it with --id {request_id}", file=sys.stderr, flush=True)
    with sending(f"Repeat with --id {request_id}"), closing(bulk):
        return show(args, bulk.answers(described), lambda answer: _describe(answer, request_id))


@contextmanager
def sending(advice: str) -> Iterator[None]:
    """Bad input tells the operator that nothing was sent. So from here on, no failure may pass for bad input."""
    doubt = f"Some changes may have been made. {advice}"

    def end_at_once(*_: object) -> None:
        """Other threads would go on sending while this one prints or unwinds. An exec ends them all first."""
        os.execlp("sh", "sh", "-c", 'printf "%s\\n" "$0" >&2; exit 130', f"fairvolt: interrupted. {doubt}")

    is_main = threading.current_thread() is threading.main_thread()
    if hears_ctrl_c := is_main and signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, end_at_once)
    try:
        yield
    except Exception as error:
        raise CutShort(f"{error}. {doubt}") from error
    finally:
        if hears_ctrl_c:
            signal.signal(signal.SIGINT, signal.default_int_handler)


def code_of_whole(why_outdated: str, code: int) -> int:
    """An outdated folder may know only part of a fleet or zone. So a command about the whole then asks for a retry."""
    if not why_outdated:
        return code
    print(harmless(f"Some machines may have been missed, since {why_outdated}."), file=sys.stderr)
    return EXIT_CODES["retry"]


def require_all_alone(args: argparse.Namespace) -> None:
    if args.all and (args.devices or args.csv):
        raise InputError("--all is every device, so it takes no names or --csv")


def report(
    args: argparse.Namespace,
    rows: Sequence[Json],
    ask: Callable[[Json], Json],
    describe: Callable[[Json], str],
    at_once: int | None = None,
) -> int:
    """Ask about many devices at once, print the answers in order, and return the exit status."""
    from fairvolt.operator.client import CONCURRENT_REQUESTS

    pool = ThreadPoolExecutor(at_once or CONCURRENT_REQUESTS)
    try:
        return show(args, zip((row["device"] for row in rows), pool.map(ask, rows), strict=True), describe)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def show(args: argparse.Namespace, answers: Iterable[tuple[str, Json]], describe: Callable[[Json], str]) -> int:
    """Print each device's answer, and return the exit status."""
    code, all_in_force = 0, True
    for name, answer in answers:
        line = json.dumps({"device": name, **answer}) if args.json else harmless(f"{name}: {describe(answer)}")
        print(line, flush=True)
        code = max(code, EXIT_CODES.get(answer.get("status", ""), 0))
        all_in_force &= answer.get("in_force") is not False
    return code or (0 if all_in_force else NOT_IN_FORCE)


def cluster_path(args: argparse.Namespace) -> Path:
    return args.cluster / "cluster" if (args.cluster / "cluster").is_dir() else args.cluster


def _describe(answer: Json, request_id: str) -> str:
    if answer["status"] == "acknowledged":
        state = "enrolled" if answer["enrolled"] else "not enrolled"
        rating = f"{state}, at {answer['new_scale']:.6g} of its installed rating"
        if answer.get("in_force") is False:
            reason = answer.get("reason", "Its agent does not drive the inverter, so nothing limits it")
            return f"recorded, but not in force: {rating}. {reason}"
        return ". ".join(filter(None, (f"acknowledged: {rating}", answer.get("reason"))))
    if answer["status"] == "retry":
        return f"not acknowledged: {answer['reason']}. Try again with --id {request_id}"
    return f"refused: {answer['reason']}"


def harmless(text: str) -> str:
    """A name must not be able to drive the terminal."""
    return (
        text
        if text.isprintable()
        else "".join(letter if letter.isprintable() else repr(letter)[1:-1] for letter in text)
    )
