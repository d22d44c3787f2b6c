"""The command line. Each command is a module here with `configure(parser)` and `main(args) -> int`."""

import argparse
import importlib
import io
import os
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress

from fairvolt import progress
from fairvolt.cli.native_exit import native_exit_becomes
from fairvolt.errors import CutShort, InputError
from fairvolt.version import VERSION

BAD_INPUT, CUT_SHORT, INTERRUPTED = 2, 3, 130  # 1 is for a broken promise alone

COMMANDS = {
    "run": "run a scenario on real processes in real time, then audit it",
    "simulate": "run a scenario in virtual time, then audit it",
    "check": "audit a finished run",
    "report": "write a run's report as one HTML file",
    "compare": "compare the control rules on one scenario",
    "hosting": "find how much PV a feeder can host under each rule",
    "year": "work out what a year gains and costs under each alternative",
    "sites": "choose the homes and regulators for the first boxes",
    "new": "write a small scenario to edit",
    "validate": "list a scenario's problems, and what cannot work in it",
    "import": "make a scenario from an OpenDSS feeder",
    "replay": "check a run's voltages in OpenDSS",
    "enroll": "add a device to a running cluster",
    "retire": "remove a device from a running cluster",
    "set-capacity": "derate a device, or raise its rating, on a running cluster",
    "switch": "tell running controllers that a line switch has opened or closed",
    "pause": "stop control in a zone, such as for line work",
    "resume": "end the pauses or other orders that it names",
    "band": "have a zone hold a narrower band",
    "limit": "cap the PV systems of a zone at a share of their rating",
    "reserve": "have a zone's batteries keep a charge, such as before a storm",
    "opt-out": "stop controlling one customer's device",
    "orders": "list the orders in force, or also those that have ended, with who gave them and why",
    "allow-orders": "give a cluster of an earlier release its operator's key",
    "keys": "list a fleet's machines and tokens, and how their keys stand",
    "token": "write a token, or a personal key that signs orders, for one person or program",
    "revoke": "shut out a stolen machine or a lost token",
    "reissue": "write the credential of a machine that replaces a revoked one",
    "rotate-keys": "give every machine a new key and every holder a new token, while control goes on",
    "split-key": "give each host of an earlier release its own credential",
    "status": "show devices or zones of a running cluster",
    "dashboard": "watch the zones of a running cluster in a browser",
    "gateway": "show a fleet to a control room, and take its orders",
    "alerts": "write Prometheus's configuration and alert rules for a cluster",
    "prepare": "write the files that each machine of a cluster needs",
    "handover": "put a cluster's new edition into force, and move devices to its new hosts",
    "upgrade": "make a stopped machine's data and code ready for this release",
    "host": "run one machine's controllers",
    "grid": "run the grid simulator",
    "agent": "run one device's controller beside its SunSpec inverter",
    "install": "let a box that has just been mounted start before all of its neighbors exist",
    "engage": "let agents drive their inverters, once each has passed a probe",
    "release": "hand inverters back to their own settings",
    "pilot": "run agents against OpenDER inverters and OpenDSS, then audit them",
    "campaign": "simulate and audit many generated scenarios",
    "bench": "measure speed and size",
}


def main(argv: Sequence[str] | None = None) -> int:
    # Work is spread over processes; idle BLAS threads would only cost each of them memory and start-up time.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    for name in ("stdout", "stderr"):
        if getattr(sys, name) is None:  # a service may start it with these closed
            setattr(sys, name, open(os.devnull, "w"))  # noqa: SIM115
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="replace")  # for names that the terminal cannot show
    crashed = CUT_SHORT
    try:
        with native_exit_becomes(CUT_SHORT), progress.shown():
            args = _parsed(list(sys.argv[1:] if argv is None else argv))
            args.owns_process = argv is None
            with native_exit_becomes(crashed := _code_for_a_crash(args)):
                return args.main(args)
    except InputError as error:
        return _failed(BAD_INPUT, *error.problems)
    except BrokenPipeError:
        return _failed(BAD_INPUT)
    except OSError as error:
        return _failed(BAD_INPUT, str(error))
    except CutShort as error:
        return _failed(crashed, str(error))
    except MemoryError:
        return _failed(crashed, "out of memory; a smaller scenario or fewer --jobs need less")
    except KeyboardInterrupt as error:
        return _failed(INTERRUPTED, " ".join(["interrupted.", *getattr(error, "__notes__", [])]))
    except Exception:
        return _failed(crashed, f"crashed, so this is no verdict:\n{traceback.format_exc()}")


def _code_for_a_crash(args: argparse.Namespace) -> int:
    """To a supervisor, `CUT_SHORT` means that a later start has taken over, and that this one must stay down."""
    if args.command in ("host", "grid") or (args.command == "agent" and args.check is None):
        from fairvolt.wire.service import RESTART_EXIT

        return RESTART_EXIT
    return CUT_SHORT


def _failed(code: int, *problems: str) -> int:
    with suppress(OSError):
        for problem in problems:
            print(f"fairvolt: {problem}", file=sys.stderr)
    for stream in (sys.stdout, sys.stderr):
        try:
            stream.flush()
        except OSError:
            with suppress(OSError):  # or Python tries again as it exits, and puts 120 in place of the code
                stream.close()
    return code


def _parsed(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fairvolt", description="Leaderless voltage control for batteries and solar.")
    parser.add_argument("--version", action="version", version=f"fairvolt {VERSION}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if words[:1] == [name]:
            module = importlib.import_module(f"{__name__}.{name.replace('-', '_')}_command")
            module.configure(command)
            command.set_defaults(main=module.main)
    return parser.parse_args(words)
