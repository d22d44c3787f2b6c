// The tables that a report can save. All are made from its frames, so they agree with the page and join on `t_s`.

/** `columns` maps each name to a function of an item. */
function saveColumns(fileName, items, columns) {
  saveCsv(fileName, Object.keys(columns), items.map((item) => Object.values(columns).map((column) => column(item))));
}

/** `cells(frame, index)` gives an object for each row of a frame. */
function saveOverTime({ world, film }, fileName, cells) {
  const rows = Array.from(film.t_s).flatMap((t_s, index) => cells(frameOf(world, film, index), index).map((row) => ({ t_s, ...row })));
  saveCsv(fileName, Object.keys(rows[0] ?? { t_s: 0 }), rows.map(Object.values));
}

function saveFeeders(view, toNextFrame) {
  saveOverTime(view, "feeders.csv", (frame, index) => {
    const [lows, highs] = [toNextFrame.v_min_pu.row(index), toNextFrame.v_max_pu.row(index)];
    return frame.feeders.map(({ low, high, out, dead }, feeder) => ({
      feeder: view.world.feeders[feeder],
      v_min_pu: low,
      v_max_pu: high,
      buses_out_of_band: out,
      v_min_to_next_row_pu: lows[feeder],
      v_max_to_next_row_pu: highs[feeder],
      buses_dead: dead,
    }));
  });
}

function saveZones(view) {
  saveOverTime(view, "zones.csv", (frame) =>
    view.world.zones.map((name, zone) => ({
      zone: name,
      ratio: frame.zone_ratio[zone],
      ratio_low: frame.zone_ratio_low[zone],
      ratio_high: frame.zone_ratio_high[zone],
      spread: frame.zone_spread[zone],
      islands: frame.groupSizes[zone].size,
      soc_min_percent: 100 * frame.charge[zone].least,
      soc_mean_percent: (100 * frame.charge[zone].sum) / frame.charge[zone].count,
      soc_max_percent: 100 * frame.charge[zone].most,
    })),
  );
}

function saveBuses({ world, frame }) {
  const { name, feeder, x_m, y_m, watched } = world.buses;
  saveColumns(`buses-at-${frame.t_s}s.csv`, [...name.keys()], {
    t_s: () => frame.t_s,
    bus: (i) => name[i],
    feeder: (i) => world.feeders[feeder[i]],
    x_m: (i) => x_m[i],
    y_m: (i) => y_m[i],
    v_pu: (i) => frame.bus_v_pu[i],
    customer: (i) => watched[i],
    out_of_band: (i) => Number(watched[i] > 0 && outOfBand(frame.bus_v_pu[i])),
  });
}

function saveDevices({ world, frame }) {
  const { name, bus, kind, zone, kva } = world.devices;
  saveColumns(`devices-at-${frame.t_s}s.csv`, [...name.keys()], {
    t_s: () => frame.t_s,
    device: (i) => name[i],
    bus: (i) => world.buses.name[bus[i]],
    kind: (i) => world.kinds[kind[i]],
    zone: (i) => world.zones[zone[i]],
    v_pu: (i) => frame.v_pu[i],
    p_kw: (i) => frame.p_of_kva[i] * kva[i],
    q_kvar: (i) => frame.q_of_kva[i] * kva[i],
    soc_percent: (i) => (kind[i] === BATTERY ? 100 * frame.soc[i] : NaN),
    ratio: (i) => (frame.running[i] ? frame.ratio[i] : NaN),
    why: (i) => roleOf(world, frame, i).name,
  });
}

function saveSteps({ world, steps }) {
  saveColumns("steps.csv", steps, {
    t_s: ({ at_s }) => at_s,
    element: ({ which }) => world.steppers[which].name,
    from: ({ from }) => from,
    to: ({ to }) => to,
    why: ({ why }) => stepReason(why),
  });
}

function saveVerdicts(view) {
  const leftOut = (names, count) => (count === null ? "some" : count - names.length || "");
  const rows = view.standing.verdicts.flatMap((verdict) => {
    const { promise, state, term, text, zone, from_s, to_s, shown_s, bus_count, devices, device_count } = verdict;
    const listed = (names, count, cells) => names.map((name, i) => [...cells(name), i < names.length - 1 ? "" : leftOut(names, count)]);
    const named = [...listed(verdict.buses, bus_count, (bus) => [bus, ""]), ...listed(devices, device_count, (device) => ["", device])];
    return (named.length ? named : [["", "", ""]]).map((names) => [promise, state, term, text, zone, from_s, to_s, shown_s, bus_count || "", ...names]);
  });
  saveCsv("verdicts.csv", ["promise", "result", "verdict", "meaning", "zone", "from_s", "to_s", "t_s", "bus_count", "bus", "device", "names_left_out"], rows);
}
