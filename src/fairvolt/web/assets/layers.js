// What the map can be colored by. `shade` gives an index into `colors`, or -1 to leave the bus or device out.

const ISLAND_COLORS = ["#9fb4c7", ORANGE, GREEN, PURPLE, GOLD, BLUE, ROLES.DOWN.color];

function scaleLegend(colors, labels, unit) {
  const bar = span("scale-bar");
  bar.style.background = `linear-gradient(to right, ${colors})`;
  return span("key", span("scale", bar, span("scale-labels", ...labels.map((label) => span("", label)))), unit);
}

const LAYERS = {
  Voltage: {
    onBuses: true,
    colors: VOLTAGE_COLORS,
    shade: (world, frame, bus) => voltageShade(frame.bus_v_pu[bus], world.buses.watched[bus]),
    listsUsed: true,
    rank: (index) => Math.abs(index - (VOLTAGE_COLORS.length - 1) / 2),
    loud: (index) => index === 0 || index === VOLTAGE_COLORS.length - 1,
    legend: (used) => [
      key("below band", BELOW_BAND, "dot"),
      scaleLegend(DIVERGING, [V_LOW, (V_LOW + V_HIGH) / 2, V_HIGH].map((v) => fixed(v, 3)), "pu"),
      key("above band", ABOVE_BAND, "dot"),
      ...(used.includes(1) ? [key("below, no customer", BELOW_NO_CUSTOMER, "dot")] : []),
      ...(used.includes(VOLTAGE_COLORS.length - 2) ? [key("above, no customer", ABOVE_NO_CUSTOMER, "dot")] : []),
    ],
  },
  Ratio: {
    colors: DIVERGING,
    shade: (world, frame, device) => (frame.running[device] ? shade(frame.ratio[device], -1, 1, DIVERGING.length) : -1),
    rank: (index) => Math.abs(index - (DIVERGING.length - 1) / 2),
    legend: () => ["absorbs", scaleLegend(DIVERGING, ["≤ −1", "0", "≥ +1"], "injects")],
  },
  Partitions: {
    colors: ISLAND_COLORS,
    shade: (world, frame, device) => {
      const island = frame.island[device];
      if (island < 0) return ISLAND_COLORS.length - 1;
      return island && 1 + ((island - 1) % (ISLAND_COLORS.length - 2));
    },
    legend: () => [
      key("its zone's largest group", ISLAND_COLORS[0], "dot"),
      span("key", ...ISLAND_COLORS.slice(1, -1).map((color) => key("", color, "dot")), "groups that are cut off"),
      key("in no group", ROLES.DOWN.color, "dot"),
    ],
  },
  Charge: {
    colors: SEQUENTIAL,
    shade: (world, frame, device) =>
      world.devices.kind[device] === BATTERY ? shade(frame.soc[device], 0, 1, SEQUENTIAL.length) : -1,
    legend: () => [scaleLegend(SEQUENTIAL, ["0", "50", "100"], "% of each battery's capacity")],
  },
  Airtime: {
    offered: (world) => Boolean(world.channel),
    colors: [...SEQUENTIAL, ORANGE],
    shade: (world, { air_load }, device) =>
      air_load[device] > 0.5 ? SEQUENTIAL.length : shade(air_load[device], 0, 0.5, SEQUENTIAL.length),
    rank: (index) => index,
    legend: () => [
      scaleLegend(SEQUENTIAL, ["0", "25", "50"], "% of the air that radios in range ask for"),
      key("more, so most frames collide", ORANGE, "dot"),
    ],
  },
  Reason: {
    colors: ROLE_LIST.map((role) => role.color),
    shade: (world, frame, device) => ROLE_LIST.indexOf(roleOf(world, frame, device)),
    listsUsed: true,
    legend: (used) => used.map((index) => key(ROLE_LIST[index].name, ROLE_LIST[index].color, "dot")),
  },
};
