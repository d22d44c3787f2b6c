import argparse

from fairvolt.cli.process_options import add_process_options


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--index", type=int, required=True, help="which host this is, from 0")
    add_process_options(parser)
    parser.add_argument(
        "--direct", action="store_true", help="no radio model and no scripted faults: only what the network really does"
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.wire.service import service

    with service(args.die_with_parent, host=args.index) as stop:
        from fairvolt.host.process import HostProcess
        from fairvolt.wire.folder import ClusterFolder

        folder = ClusterFolder(args.cluster, args.addresses)
        return HostProcess(folder, args.index, args.data, args.listen, args.direct).serve(stop)
