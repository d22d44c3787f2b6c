import argparse
import math
from contextlib import nullcontext
from pathlib import Path

from fairvolt.cli.process_options import add_process_options, add_record_options
from fairvolt.memory import lasting_imports

# At SIGTERM a supervisor may be restarting it, and nobody commands meanwhile. Its next start judges the rest.
_BRIEF_AUDIT_CPU_S, _BRIEF_AUDIT_WALL_S = 5.0, 20.0


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="folder for the record")
    parser.add_argument("--index", type=int, default=0, help="which grid process this is (default: 0)")
    parser.add_argument(
        "--wait-s",
        type=float,
        help="begin without hosts that have not answered by then (default: 60, or at a restart 1 after enough have)",
    )
    # Ends the wait for dead hosts, which after a power cut can keep every device idle; the gain was not measured. Off
    # because such a host may hold the only copies of a change. Use it for hosts that `fairvolt status` names and that
    # cannot be started again. journal/bugs/hosts-wait-for-dead-holders.md
    parser.add_argument(
        "--give-up",
        type=int,
        nargs="+",
        action="extend",
        default=[],
        metavar="HOST",
        help="start control without these hosts, by number, though only they may hold a change; changes still wait",
    )
    add_record_options(parser)
    add_process_options(parser)
    parser.add_argument("--watch-fd", type=int, help=argparse.SUPPRESS)


def main(args: argparse.Namespace) -> int:
    from fairvolt.cli.cpu_limit import run_briefly
    from fairvolt.wire.service import service

    with service(args.die_with_parent, grid=args.index) as stop:
        with lasting_imports() if args.owns_process else nullcontext():
            from fairvolt.cluster.grid_process.main import GridProcess
            from fairvolt.cluster.grid_process.serve import serve_grid
            from fairvolt.compiled import uncompiled_kernels
            from fairvolt.host.changeover import Changeover
            from fairvolt.record.writers import listen_for_a_knock
            from fairvolt.wire.folder import ClusterFolder

        if not args.die_with_parent and uncompiled_kernels():
            import fairvolt.audit.rolling.sealing  # noqa: F401 (so its kernels are compiled with the rest, and not at a stop)
        options = args.data, args.listen, args.watch_fd, args.give_up, args.generation, args.record, args.record_gb
        changeover = Changeover(ClusterFolder(args.cluster, args.addresses), "grid", args.index, args.data, stop)
        process, code = serve_grid(
            changeover,
            lambda folder, head_start: GridProcess(folder, args.index, args.out, *options, head_start),
            args.out,
            args.wait_s,
        )
        if args.die_with_parent:  # a launcher audits itself
            return code
        if stop.is_for_a_restart:
            return code
        if stop.asked or code == 0:
            is_brief = stop.asked and not stop.is_by_hand
            limits_s = (_BRIEF_AUDIT_CPU_S, _BRIEF_AUDIT_WALL_S) if is_brief else (math.inf, math.inf)
            run_briefly(process.log_verdict, *limits_s, listen_for_a_knock(args.out))
        return code
