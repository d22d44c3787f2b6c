// The wires and devices, indexed for drawing, and one instant of them.

const BATTERY = 1;
const KVAR_SHARE = 0.44;

function indexWorld(world) {
  const { buses, devices } = world;
  [V_LOW, V_HIGH] = world.band_pu;
  START_OF_RUN_S = world.starts_at_h === null ? null : Math.round(3600 * world.starts_at_h);
  buses.usualParent = buses.parent;
  world.busByName = new Map(buses.name.map((name, bus) => [name, bus]));
  world.deviceByName = new Map(devices.name.map((name, device) => [name, device]));
  world.stepperBuses = new Set(world.steppers.map(({ bus }) => bus));
  world.feederBuses = world.feeders.map(() => []);
  world.busDevices = new Map();
  buses.feeder.forEach((feeder, bus) => world.feederBuses[feeder].push(bus));
  devices.bus.forEach((bus, device) => {
    if (!world.busDevices.has(bus)) world.busDevices.set(bus, []);
    world.busDevices.get(bus).push(device);
  });
  return world;
}

/** Puts the world on the wires of a frame, in a run whose line switches move. */
function followWires(world, frame) {
  if (!frame.closed) return;
  Object.assign(world.buses, { parent: frame.to_parent.map((rows, bus) => (rows ? bus + rows : -1)), distance_m: frame.distance_m });
  world.devices.zone = frame.zone;
  world.lineSwitches.forEach((one, i) => (one.closed = frame.closed[i] > 0));
  frame.transferred = transferredBuses(world.buses, frame);
}

/** The live buses whose power comes over any other wire than it usually does. */
function transferredBuses({ parent, usualParent }, frame) {
  const known = new Map([[-1, false]]);
  const isTransferred = (bus) => {
    const path = [];
    for (; !known.has(bus) && parent[bus] === usualParent[bus]; bus = parent[bus]) path.push(bus);
    const answer = known.get(bus) ?? true;
    for (const passed of path) known.set(passed, answer);
    return answer;
  };
  return new Set([...parent.keys()].filter((bus) => !isDead(frame, bus) && isTransferred(bus)));
}

/** Frame `index` of a film: a value of each quantity for each bus or device, and what follows from them. */
function frameOf(world, film, index) {
  const frame = { t_s: film.t_s[index], primaryOut: 0, transferred: new Set() };
  for (const [name, sheet] of Object.entries(film.sheets)) frame[name] = sheet.row(index);
  frame.zone ??= world.devices.zone;

  // Groups are numbered within each zone by size, so that 0 is the zone's main group.
  const zones = world.zones.map(() => new Map());
  frame.group.forEach((group, device) => {
    const sizes = zones[frame.zone[device]];
    if (group >= 0) sizes.set(group, (sizes.get(group) ?? 0) + 1);
  });
  const ranks = zones.map((sizes) => new Map([...sizes].sort((a, b) => b[1] - a[1]).map(([group], i) => [group, i])));
  frame.island = frame.group.map((group, device) => ranks[frame.zone[device]].get(group) ?? -1);
  frame.groupSizes = zones;

  frame.feeders = world.feederBuses.map((members) => {
    const found = { low: Infinity, high: -Infinity, out: 0, dead: 0, worstBus: members[0], aims: 0, aiming: 0, zones: new Set() };
    let worst = -1;
    for (const bus of members) {
      const v = frame.bus_v_pu[bus];
      found.dead += isDead(frame, bus);
      if (!world.buses.watched[bus]) frame.primaryOut += outOfBand(v);
      if (!world.buses.watched[bus] || Number.isNaN(v)) continue;
      found.low = Math.min(found.low, v);
      found.high = Math.max(found.high, v);
      found.out += outOfBand(v);
      if (Math.abs(v - 1) > worst) [worst, found.worstBus] = [Math.abs(v - 1), bus];
    }
    return found;
  });

  frame.charge = world.zones.map(() => ({ least: Infinity, most: -Infinity, sum: 0, count: 0 }));
  world.devices.bus.forEach((bus, device) => {
    const [feeder, charge, soc] = [frame.feeders[world.buses.feeder[bus]], frame.charge[frame.zone[device]], frame.soc[device]];
    feeder.zones.add(frame.zone[device]);
    if (frame.island[device] >= 0 && world.devices.kva[device] > 0) {
      feeder.aims += frame.ratio[device];
      feeder.aim = feeder.aims / ++feeder.aiming;
    }
    if (world.devices.kind[device] !== BATTERY || Number.isNaN(soc)) return;
    Object.assign(charge, { least: Math.min(charge.least, soc), most: Math.max(charge.most, soc), sum: charge.sum + soc, count: charge.count + 1 });
  });
  return frame;
}
