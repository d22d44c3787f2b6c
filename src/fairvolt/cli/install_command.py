"""fairvolt install"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, sending, show
from fairvolt.operator.log import Json


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("devices", nargs="*", metavar="DEVICE", help="whose boxes are mounted and running")
    # Saves naming them. Off because it asks every prepared box. No gain was measured.
    # journal/decisions/one-home-at-a-time.md
    parser.add_argument("--all", action="store_true", help="every box that answers")
    # Lets a zone grow beside boxes that stay down. Off because an order that only they hold is then missed.
    # journal/decisions/one-home-at-a-time.md
    parser.add_argument(
        "--without-silent", action="store_true", help="do not wait for silent boxes to tell their orders"
    )
    key_commands.add_options(parser, waits=True)
    parser.set_defaults(json=False)


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.installing import install

    folder, deadline_s = cluster_folder(args), key_commands.deadline_s(args)
    machines, places = folder.machines(), folder.placement()
    if not machines[0].is_box:
        raise InputError(f"{args.cluster}: is a cluster of hosts, whose devices `fairvolt enroll` installs")
    if bool(args.devices) == args.all:
        raise InputError("give either the names of devices or --all")
    if unknown := [name for name in args.devices if name not in places]:
        raise InputError(f"there is no box {unknown[0]!r}; add its row to the tables, and prepare again")
    with key_commands.keeper(args) as keeper:
        if keeper.why_outdated:
            raise InputError(f"{args.cluster}: {keeper.why_outdated}")
        if args.all:
            keeper.look_for(keeper.absent)
        boxes = {name: machines[places[name]] for name in args.devices or places}
        boxes = {name: box for name, box in boxes.items() if args.devices or keeper.states[box]["status"] == "heard"}
        with sending("Repeat it"):
            answers = install(folder, keeper, boxes.values(), deadline_s, args.without_silent)
    if not boxes:
        print("No box answers.")
        return key_commands.NOT_DONE
    return show(args, ((name, answers[box]) for name, box in boxes.items()), _describe)


def _describe(answer: Json) -> str:
    if answer["status"] != "acknowledged":
        return f"{'refused' if answer['status'] == 'refused' else 'not confirmed'}: {answer['reason']}"
    count = len(answer["witnesses"])
    return (
        f"installed; {count} of its neighbors keep its record"
        if count
        else "installed; only its own disk keeps its record"
    )
