// The tables that a report can save.

/** `label` is "feeder" or "zone". */
function saveTrends({ world, trends }, label) {
  const [names, quantities] = [world[`${label}s`], trends[`${label}s`]];
  const sheets = Object.values(quantities).map((sheet) => sheet.allRows());
  const rows = Array.from(trends.t_s).flatMap((t, i) =>
    names.map((name, column) => [t, name, ...sheets.map((sheet) => sheet[i][column])]),
  );
  saveCsv(`${label}s.csv`, ["t_s", label, ...Object.keys(quantities)], rows);
}

function saveBuses({ world, frame }) {
  const { name, feeder, x_m, y_m } = world.buses;
  const rows = name.map((text, bus) => [frame.t_s, text, world.feeders[feeder[bus]], x_m[bus], y_m[bus], frame.bus_v_pu[bus]]);
  saveCsv(`buses-at-${Math.round(frame.t_s)}s.csv`, ["t_s", "bus", "feeder", "x_m", "y_m", "v_pu"], rows);
}

function saveDevices({ world, frame }) {
  const { name, bus, kind, zone, kva } = world.devices;
  const columns = {
    t_s: () => frame.t_s,
    device: (i) => name[i],
    bus: (i) => world.buses.name[bus[i]],
    kind: (i) => KIND_NAMES[kind[i]],
    zone: (i) => world.zones[zone[i]],
    v_pu: (i) => frame.v_pu[i],
    p_kw: (i) => frame.p_of_kva[i] * kva[i],
    q_kvar: (i) => frame.q_of_kva[i] * kva[i],
    soc: (i) => (kind[i] === BATTERY ? frame.soc[i] : NaN),
    ratio: (i) => frame.ratio[i],
    why: (i) => ROLES[roleOf(frame, i)].name,
  };
  const rows = name.map((_, i) => Object.values(columns).map((column) => column(i)));
  saveCsv(`devices-at-${Math.round(frame.t_s)}s.csv`, Object.keys(columns), rows);
}

function saveVerdicts(verdicts) {
  const rows = verdicts.flatMap(({ promise, broken, text, zone, from_s, to_s, buses, devices }) => {
    const named = [...buses.map((bus) => [bus, ""]), ...devices.map((device) => ["", device])];
    return (named.length ? named : [["", ""]]).map((names) => [promise, broken ? "broken" : "kept", text, zone, from_s, to_s, ...names]);
  });
  saveCsv("verdicts.csv", ["promise", "result", "verdict", "zone", "from_s", "to_s", "bus", "device"], rows);
}
