import argparse
from contextlib import nullcontext

from fairvolt.cli.process_options import add_process_options
from fairvolt.memory import lasting_imports


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--index", type=int, required=True, help="which host this is, from 0")
    add_process_options(parser)
    # Shows what a real network does to the rule; no gain was measured. Off because the audit assumes the scenario's
    # radio and faults. Use it on real links, with a scenario that has neither. It has no journal entry; the model that
    # it leaves out is in journal/decisions/radio-model.md
    parser.add_argument(
        "--direct", action="store_true", help="no radio model and no scripted faults: only what the network really does"
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.wire.service import service

    with service(args.die_with_parent, host=args.index) as stop:
        with lasting_imports() if args.owns_process else nullcontext():
            from fairvolt.host.serve import serve_host
            from fairvolt.wire.folder import ClusterFolder

        folder = ClusterFolder(args.cluster, args.addresses)
        return serve_host(folder, args.index, args.data, args.listen, args.direct, args.generation, stop)
