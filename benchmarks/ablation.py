"""What each mechanism of the default rule is worth: campaigns with one switched off, paired with the whole rule's.

python benchmarks/ablation.py [MECHANISM ...] [--first SEED] [--count N] [--with TRAIT] [--jobs N]
"""

import importlib
from concurrent.futures import ProcessPoolExecutor
from functools import reduce

from control_common import command_line, print_table

from fairvolt.compiled import inlined
from fairvolt.control.rules import DEFAULT_RULE, corridor
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

PLAIN, REGULATED = ("balanced", "hardware"), ("feeders", "feeders+hardware")
# The families that use it; then the function and what stands in for it, or else the `Terms` flag that allows it.
MECHANISMS = {
    "doubt": (PLAIN, "sense.reports:Reports.hear", lambda self, said: None),
    "shared jumps": (PLAIN, "sense.jumps:Jumps.hear", lambda self, said: None),
    "wards": (PLAIN, "sense.wards:Wards.step", lambda self, own_pu, shocked, called: None),
    "vouching": (PLAIN, "speak.vouching:Vouching.search", lambda self, news: None),
    "raises": (PLAIN, "sense.raises:Raises.hear_ward", lambda self, said: None),
    "split margins": (PLAIN, "sense.split_margins:SplitMargins.correct", lambda self, low_pu, reading, at_odds: low_pu),
    "far end": (PLAIN, "sense.far_end:FarEnd.cover", lambda self, low_pu, reading, view: low_pu),
    "needless spills": (PLAIN, "need.idle_spill:IdleSpill.step", lambda self, voltage, reached: None),
    "lurches": (PLAIN, "anticipates", None),
    "drift": (PLAIN, "claims_for_drift", None),
    "roll call": (PLAIN, "calls_roll", None),
    "caps": (PLAIN, "sets_caps", None),
    "trade": (PLAIN, "trades", None),
    "claims for droop": (PLAIN, "claims_for_droop", None),
    "overshoot": (PLAIN, "may_overshoot", None),
    "help for a spent side": (PLAIN, "helps_spent_side", None),
    "foresight": (PLAIN, "claim.urgent:Foresight.step", lambda self, claims: None),
    "taking over a reflex": (PLAIN, "claim.stage:take_over", lambda claims: None),
    "resuming": (PLAIN, "claim.stage:resume", lambda claims, news, held_ratio: None),
    "voiding stale needs": (PLAIN, "claim.stage:void_stale", lambda claims, silent_s: None),
    "objections": (PLAIN, "claim.stage:object_to", lambda claims, common: None),
    "leases of spills": (PLAIN, "claim.spill:Spill.step", lambda self, claims: None),
    "leaning": (PLAIN, "claim.conflict:Conflict.lean", lambda self, claims: None),
    "reflex": (PLAIN, "act.reflex:Reflex.is_stirred", lambda self, needs: False),
    "stillness": (PLAIN, "act.stillness:Stillness.step", lambda self, voltage, view, new: False),
    "recalled sun": (REGULATED, "recalls_sun", None),
    "push beside members": (REGULATED, "left_to_push", None),
    "brace": (REGULATED, "regulators.brace:Brace.step", lambda self, voltage, reached: None),
    "withholding": (REGULATED, "act.withholding:Withholding.step", lambda self, common, leeway: common),
    "ringing": (REGULATED, "damps_rings", None),
    "false jumps": (REGULATED, "regulators.false_jump:FalseJump.step", lambda self, voltage, suspect_pu: None),
    "waiting": (REGULATED, "regulators.waiting:Waiting.step", lambda self, strain_pu, since_shock_s, fair: None),
    "bounds on spills": (
        REGULATED,
        "regulators.spills:SpillBounds.weigh_spill",
        lambda self, high_pu, prior, felt: None,
    ),
    "others' spills": (
        REGULATED,
        "regulators.spills:SpillBounds.weigh_others",
        lambda self, voltage, covering, felt: None,
    ),
}


def switch_off(target, stand_in):
    if stand_in:
        module, _, path = target.partition(":")
        *owners, name = path.split(".")
        owner = reduce(getattr, owners, importlib.import_module(f"{corridor.__name__}.{module}"))
        assert hasattr(owner, name), target
        setattr(owner, name, inlined(stand_in))
        return
    terms = importlib.import_module(f"{corridor.__name__}.regulators.terms").Terms
    begin = terms.__init__

    def without(self, settings):
        begin(self, settings)
        getattr(self, target)[:] = False

    terms.__init__ = without


def campaign(task):
    """Compiled code cannot be changed once it is loaded, so each needs a process of its own."""
    mechanism, family, seeds, traits = task
    if mechanism:
        switch_off(*MECHANISMS[mechanism][1:])
    wishes = Wishes(traits, ("big-zone",) if family in PLAIN else ("large-feeder",))
    outcomes = [run_seed(seed, DEFAULT_RULE, family, wishes=wishes) for seed in seeds]
    assert not (errors := [each.error for each in outcomes if each.error]), errors[0]
    return outcomes


def compared(whole, without):
    def change(key):
        was, now = (sum(each.summary[key] or 0 for each in run) for run in (whole, without))
        return f"{now / was - 1:+.1%}" if was else ""

    pairs = list(zip(whole, without, strict=True))
    new = [now for was, now in pairs if now.broken and not was.broken]
    return {
        "runs changed": sum(was.summary["kvarh"] != now.summary["kvarh"] for was, now in pairs),
        "newly broken": len(new),
        "mended": sum(bool(was.broken) and not now.broken for was, now in pairs),
        "promises": ", ".join(sorted({name for each in new for name in each.broken})),
        "spells": change("recovery_with_capacity_s"),
        "sun spilled": change("curtailed_kwh"),
        "messages": change("messages_mean_share"),
    }


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("mechanisms", nargs="*", default=list(MECHANISMS), metavar="MECHANISM")
    parser.add_argument("--first", type=int, default=810_001)
    parser.add_argument("--count", type=int, default=80, help="seeds of each of two families")
    parser.add_argument("--with", dest="traits", action="append", default=[], metavar="TRAIT")
    asked = parser.parse_args()
    seeds = range(asked.first, asked.first + asked.count)
    cases = [(name, family) for name in asked.mechanisms for family in MECHANISMS[name][0]]
    cases = [*dict.fromkeys((None, family) for _, family in cases), *cases]
    with ProcessPoolExecutor(asked.jobs, max_tasks_per_child=1) as pool:
        runs, rows = (
            dict(zip(cases, pool.map(campaign, [(*case, seeds, tuple(asked.traits)) for case in cases]), strict=True)),
            [],
        )
    for name in asked.mechanisms:
        whole, without = (
            [run for family in MECHANISMS[name][0] for run in runs[each, family]] for each in (None, name)
        )
        rows.append(
            {"without": name, "broken with it": sum(bool(run.broken) for run in whole)} | compared(whole, without)
        )
    print_table(rows)
