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
    this.stale = true;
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

  drawLines() {
    const { world, trends, events } = this.view;
    const areaColors = { voltage: "rgba(93, 104, 119, 0.13)", charge: "rgba(0, 135, 106, 0.09)" };
    for (const [name, lines] of Object.entries(this.lines)) {
      const area = areaColors[name] && { low: lines.at(-1).values, high: lines[0].values, color: areaColors[name] };
      this[name].draw({ times: trends.t_s, endS: world.duration_s, events, lines, area });
    }
    this.stale = false;
  }

  draw() {
    if (this.stale) this.drawLines();
    const { t_s } = this.view.frame;
    const i = indexAt(this.view.trends.t_s, t_s);
    const now = (name, line) => this.lines[name].at(line).values[i];
    const range = (name, digits) => [...new Set([-1, -2].map((line) => fixed(now(name, line), digits)))].join(" to ");
    this.voltage.point(t_s, `${range("voltage", 3)} pu`);
    this.ratio.point(t_s, range("ratio", 2));
    this.spread.point(t_s, fixed(now("spread", -1), 3));
    this.messages.point(t_s, `${withUnit(now("messages", 0), 1, "%")} of naive`);
    this.islands.point(t_s, counted(this.groups[i], "group"));
    this.charge.point(t_s, withUnit(now("charge", 1), 1, "%"));
  }
}
