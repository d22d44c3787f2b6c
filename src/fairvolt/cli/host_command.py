import argparse

from fairvolt.cli.process_options import add_process_options


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--index", type=int, required=True, help="which host this is, from 0")
    add_process_options(parser)


def main(args: argparse.Namespace) -> int:
    from fairvolt.wire.service import service

    with service(args.die_with_parent, host=args.index) as (log, stop):
        from fairvolt.host.process import HostProcess
        from fairvolt.wire.folder import ClusterFolder

        return HostProcess(ClusterFolder(args.cluster, args.addresses), args.index, log, args.data, args.listen).serve(
            stop
        )
