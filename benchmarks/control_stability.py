"""Whether the ratio settles in steady weather, by the error in the swing and the inverters' lag.

python benchmarks/control_stability.py [--devices 10 3000] [--swing 0.5 1 3] [--lag 0.2 2] [--noise 0.0005]

Each zone starts out of band, needing headroom or a reserve either way, and is watched from 120 to 180 s. A cell is the
largest rebound of the group's ratio in any of them: the lesser of its total rise and its total fall. Under 0.05 is
settled. A star marks a bus out of band in that minute.
"""

from itertools import product

from control_common import command_line, print_table, zones

from fairvolt.workers import in_parallel

NEEDS = (-1.4, -0.5, 0.5, 1.4)


def settle(case: tuple) -> tuple[float, bool]:
    devices, lag_s, swing_error, need, seed, noise_pu = case
    world = zones.zone(
        devices, seed, 0.5 if need > 1 else 0.21, swing_error=swing_error, lag_s=lag_s, noise_pu=noise_pu
    )
    late = zones.play(zones.needing(need, world), 180)[120:]
    return late.rebound, not late.in_band


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("--devices", type=int, nargs="+", default=[10, 3000])
    parser.add_argument("--swing", type=float, nargs="+", default=[0.5, 1, 3])
    parser.add_argument("--lag", type=float, nargs="+", default=[0.2, 2])
    parser.add_argument("--noise", type=float, default=0.0005)
    parser.add_argument("--needs", type=float, nargs="+", default=NEEDS)
    parser.add_argument("--seeds", type=int, default=1)
    asked = parser.parse_args()
    cases = list(product(asked.devices, asked.lag, asked.swing, asked.needs, range(1, asked.seeds + 1), [asked.noise]))
    results = dict(zip(cases, in_parallel(settle, cases, asked.jobs), strict=True))
    rows = []
    for devices, lag_s in product(asked.devices, asked.lag):
        rows.append({"devices": devices, "lag, s": f"{lag_s:g}"})
        for swing in asked.swing:
            rebounds, out = zip(*(r for case, r in results.items() if case[:3] == (devices, lag_s, swing)), strict=True)
            rows[-1][f"swing x{swing:g}"] = f"{max(rebounds):.2f}{'*' * any(out)}"
    print_table(rows)
