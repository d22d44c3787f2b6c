// The six charts against time, for every zone or for those of the chosen feeder. The lines are the audit's, which saw
// every tick. The readings are the frame's, so that they agree with the map and the tables.

class Trends {
  constructor(view, onSeek) {
    this.view = view;
    const chart = (look) => new TimeChart(byId("trends"), look, onSeek);
    this.voltage = chart({ title: "Voltage envelope", unit: "pu", digits: 4, band: true });
    this.ratio = chart({ title: "Ratio of each group", unit: "ratio", least: [-0.1, 0.1], digits: 2 });
    this.spread = chart({ title: "Spread within groups", unit: "ratio", least: [0, 0.06], digits: 3, limit: FAIR_LIMIT });
    this.messages = chart({ title: "Radio messages", unit: "% of naive", least: [0, 5], digits: 1 });
    this.islands = chart({ title: "Partitions", unit: "count", least: [0, 2], digits: 0, whole: true });
    this.charge = chart({ title: "Battery charge", unit: "% of capacity", least: [0, 100], digits: 1 });
  }

  /** A switching moves a feeder's devices to other zones, so these are of the instant shown. */
  chosenZones() {
    const { world, frame, feeder } = this.view;
    return [...(frame?.feeders[feeder]?.zones.size ? frame.feeders[feeder].zones : world.zones.keys())];
  }

  prepare() {
    const { world, trends, feeder } = this.view;
    const zones = this.chosenZones();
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
    const means = ofZones("soc_mean");
    const batteries = ofZones("batteries").map((row, at) => row.map((count, i) => (Number.isNaN(means[at][i]) ? 0 : Math.max(count, 1))));
    const chargeSums = total(means.map((row, at) => row.map((mean, i) => mean * batteries[at][i])));
    const naive = `all zones; naive is ${fixed(trends.naive_per_s)} a second`;
    this.stale = true;
    Object.assign(this, { zones, feeders });
    this.lines = {
      voltage: [
        { label: "highest bus", color: ORANGE, values: most(columns(trends.feeders.v_max_pu, feeders)) },
        { label: "lowest bus", color: BLUE, values: least(columns(trends.feeders.v_min_pu, feeders)) },
      ],
      ratio: [
        ...each(high),
        ...(extraGroups.some(Boolean) ? [...each(low), ...each(ofZones("ratio"))] : []),
        { label: "highest (above 0 injects)", color: ORANGE, values: most(high) },
        { label: "lowest", color: BLUE, values: least(low) },
      ],
      spread: [...each(spread), { label: "widest group", color: PURPLE, values: most(spread) }],
      messages: [{ label: naive, color: GREEN, values: scaled(trends.messages, 100 / trends.naive_per_s) }],
      islands: [{ label: "groups cut off from their zone's largest", color: PURPLE, values: extraGroups }],
      charge: [
        { label: "fullest", color: MUTED, width: 1, values: scaled(most(ofZones("soc_max")), 100) },
        { label: "mean", color: GREEN, values: total(batteries).map((count, at) => (100 * chargeSums[at]) / count) },
        { label: "emptiest", color: MUTED, width: 1, values: scaled(least(ofZones("soc_min")), 100) },
      ],
    };
  }

  drawLines() {
    const { trends, events, steps } = this.view;
    const areaColors = { voltage: "rgba(93, 104, 119, 0.13)", charge: "rgba(0, 135, 106, 0.09)" };
    const outages = trends.outages.filter(({ feeder }) => this.feeders.includes(feeder));
    const thinned = trends.from_s[1] - trends.from_s[0] > 1;
    for (const [name, plain] of Object.entries(this.lines)) {
      // An extreme or a sum stands for all of its interval.
      const lines = plain.map((line) => ({ ...line, steps: thinned || name === "voltage" || name === "messages" }));
      const area = areaColors[name] && { low: lines.at(-1), high: lines[0], color: areaColors[name] };
      const moves = name === "voltage" || name === "ratio" ? steps : [];
      this[name].draw({ times: trends.t_s, starts: trends.from_s, ...this.view.timeRange(), events, lines, area, moves, outages });
    }
    this.stale = false;
  }

  draw() {
    if (this.chosenZones().join() !== this.zones.join()) this.prepare();
    if (this.stale) this.drawLines();
    const { world, frame, trends } = this.view;
    const { zones, feeders } = this;
    const over = (merge, values) => values.filter(Number.isFinite).reduce((a, b) => (Number.isNaN(a) ? b : merge(a, b)), NaN);
    const [least, most, total] = [Math.min, Math.max, (a, b) => a + b].map((merge) => (items, value) => over(merge, items.map(value)));
    const range = (values, digits) => [...new Set(values.map((value) => fixed(value, digits)))].join(" to ");

    const voltages = [least(feeders, (i) => frame.feeders[i].low), most(feeders, (i) => frame.feeders[i].high)];
    const dead = total(feeders, (i) => frame.feeders[i].dead);
    const ratios = [least(zones, (i) => frame.zone_ratio_low[i]), most(zones, (i) => frame.zone_ratio_high[i])];
    const spread = most(zones, (i) => frame.zone_spread[i]);
    const messages = this.lines.messages[0].values[indexAt(trends.from_s, frame.t_s)];
    const cutOff = total(zones, (i) => Math.max(frame.groupSizes[i].size - 1, 0));
    const charge = (100 * total(zones, (i) => frame.charge[i].sum)) / total(zones, (i) => frame.charge[i].count);
    this.voltage.point(frame.t_s, `${range(voltages, 4)} pu${dead ? `, ${fixed(dead)} dead` : ""}`, voltages);
    this.ratio.point(frame.t_s, range(ratios, 2), ratios);
    this.spread.point(frame.t_s, fixed(spread, 3), [spread]);
    this.messages.point(frame.t_s, `${withUnit(messages, 1, "%")} of naive`, [messages]);
    this.islands.point(frame.t_s, `${counted(cutOff, "group")} cut off`, [cutOff]);
    this.charge.point(frame.t_s, withUnit(charge, 1, "%"), [charge]);
  }
}
