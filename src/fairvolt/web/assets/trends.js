// The six charts against time, for every zone or for those of the chosen feeder.

class Trends {
  constructor(view, onSeek) {
    this.view = view;
    const chart = (look) => new TimeChart(byId("trends"), look, onSeek);
    this.voltage = chart({ title: "Voltage envelope", unit: "pu", least: [0.94, 1.06], digits: 4, band: true });
    this.ratio = chart({ title: "Ratio of each group", unit: "ratio", least: [-0.1, 0.1], digits: 2 });
    this.spread = chart({ title: "Spread within groups", unit: "ratio", least: [0, 0.06], digits: 3, limit: FAIR_LIMIT });
    this.messages = chart({ title: "Radio messages", unit: "% of naive", least: [0, 5], digits: 1 });
    this.islands = chart({ title: "Islands", unit: "count", least: [0, 2], digits: 0, whole: true });
    this.charge = chart({ title: "Battery charge", unit: "% of capacity", least: [0, 100], digits: 1 });
  }

  /** Works out every line. Moving the cursor does not need it again. */
  prepare() {
    const { world, trends, feeder } = this.view;
    const zones = feeder >= 0 && world.feederZones[feeder].size ? [...world.feederZones[feeder]] : [...world.zones.keys()];
    const feeders = feeder >= 0 ? [feeder] : [...world.feeders.keys()];
    const columns = (sheet, chosen) => sheet.allRows().map((row) => chosen.map((column) => row[column]));
    const ofZones = (name) => columns(trends.zones[name], zones);
    const merged = (rows, merge) =>
      rows.map((row) => row.reduce((a, b) => (Number.isNaN(a) ? b : Number.isNaN(b) ? a : merge(a, b)), NaN));
    const least = (rows) => merged(rows, Math.min);
    const most = (rows) => merged(rows, Math.max);
    const total = (rows) => merged(rows, (a, b) => a + b);
    const each = (rows) => zones.map((_, i) => ({ values: rows.map((row) => row[i]), color: "#a3abb6", width: 0.7 }));
    const scaled = (values, factor) => values.map((value) => value * factor);

    const [low, high, spread, islands] = ["ratio_low", "ratio_high", "spread", "islands"].map(ofZones);
    const extraGroups = total(islands.map((row) => row.map((groups) => Math.max(groups - 1, 0))));
    const batteries = zones.map((zone) => world.zoneBatteries[zone]);
    const chargeSums = total(ofZones("soc_mean").map((row) => row.map((mean, i) => mean * batteries[i])));
    const naive = `all zones; naive is ${fixed(trends.naive_per_s)} a second`;
    this.groups = total(islands);
    this.lines = {
      voltage: [
        { label: "highest bus", color: ORANGE, values: most(columns(trends.feeders.v_max_pu, feeders)) },
        { label: "lowest bus", color: BLUE, values: least(columns(trends.feeders.v_min_pu, feeders)) },
      ],
      ratio: [
        ...each(high),
        ...(extraGroups.some(Boolean) ? [...each(low), ...each(ofZones("ratio"))] : []),
        { label: "highest (+ injects)", color: ORANGE, values: most(high) },
        { label: "lowest (− absorbs)", color: BLUE, values: least(low) },
      ],
      spread: [...each(spread), { label: "widest group", color: PURPLE, values: most(spread) }],
      messages: [{ label: naive, color: GREEN, values: scaled(trends.messages, 100 / trends.naive_per_s) }],
      islands: [{ label: "groups cut off from their zone's largest", color: PURPLE, values: extraGroups }],
      charge: [
        { label: "fullest", color: MUTED, width: 1, values: scaled(most(ofZones("soc_max")), 100) },
        { label: "mean", color: GREEN, values: scaled(chargeSums, 100 / batteries.reduce((a, b) => a + b, 0)) },
        { label: "emptiest", color: MUTED, width: 1, values: scaled(least(ofZones("soc_min")), 100) },
      ],
    };
  }

  draw() {
    const { world, trends, frame, events } = this.view;
    const i = indexAt(trends.t_s, frame.t_s);
    const now = (name, line) => this.lines[name].at(line).values[i];
    const between = (name, color) => ({ low: this.lines[name].at(-1).values, high: this.lines[name][0].values, color });
    const draw = (name, reading, area) =>
      this[name].draw({ times: trends.t_s, endS: world.duration_s, cursorS: frame.t_s, events, lines: this.lines[name], reading, area });

    draw("voltage", `${fixed(now("voltage", 1), 3)} to ${fixed(now("voltage", 0), 3)} pu`, between("voltage", "rgba(93, 104, 119, 0.13)"));
    draw("ratio", `${fixed(now("ratio", -1), 2)} to ${fixed(now("ratio", -2), 2)}`);
    draw("spread", fixed(now("spread", -1), 3));
    draw("messages", `${withUnit(now("messages", 0), 1, "%")} of naive`);
    draw("islands", counted(this.groups[i], "group"));
    const charge = now("charge", 1);
    draw("charge", Number.isFinite(charge) ? withUnit(charge, 1, "%") : "no batteries", between("charge", "rgba(0, 135, 106, 0.09)"));
  }
}
