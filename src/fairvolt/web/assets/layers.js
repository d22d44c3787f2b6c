// What the map can be colored by. `shade` gives an index into `colors`, or -1 to leave the bus or device out.

// In the order of signals.Why.
const WHYS = [
  { name: "idle", color: "#b4bac3", text: "Its rule asks nothing of it." },
  { name: "following", color: SKY, text: "It follows its group's ratio." },
  { name: "leading", color: ORANGE, text: "Its own bus is the neediest, so it sets the group's ratio." },
  { name: "droop", color: GOLD, text: "Its own voltage is near a limit, so it does more than the group." },
  { name: "fallback", color: PURPLE, text: "It has heard nobody for 2 s, so it acts on its own voltage alone." },
  { name: "conflict", color: ABOVE_BAND, text: "Its group has high and low buses that no common ratio fixes." },
  { name: "doubted", color: BLUE, text: "Its neighbors do not bear out its voltage reading, so they do not follow it." },
  { name: "recharging", color: GREEN, text: "Its group is returning its batteries to their starting charge." },
  { name: "waiting", color: "#7a6a00", text: "It holds neutral until it has its epoch and its durable record." },
  { name: "not enrolled", color: MUTED, text: "It is not enrolled, so it gives no power." },
];
const DOWN = { name: "down", color: "#000000", text: "Its controller is not running. The inverter ramps to neutral." };
const ROLES = [...WHYS, DOWN];
const roleOf = (frame, device) => (frame.running[device] ? frame.why[device] : WHYS.length);

const ISLAND_COLORS = ["#9fb4c7", ORANGE, GREEN, PURPLE, GOLD, BLUE, DOWN.color];

function scaleLegend(colors, labels, unit) {
  const bar = span("scale-bar");
  bar.style.background = `linear-gradient(to right, ${colors})`;
  return span("key", span("scale", bar, span("scale-labels", ...labels.map((label) => span("", label)))), unit);
}

const LAYERS = {
  Voltage: {
    onBuses: true,
    colors: VOLTAGE_COLORS,
    shade: (world, frame, bus) =>
      world.buses.watched[bus] || !outOfBand(frame.bus_v_pu[bus]) ? voltageShade(frame.bus_v_pu[bus]) : -1,
    rank: (index) => Math.abs(index - (VOLTAGE_COLORS.length - 1) / 2),
    loud: (index) => index === 0 || index === VOLTAGE_COLORS.length - 1,
    legend: () => [
      key("below band", BELOW_BAND, "dot"),
      scaleLegend(DIVERGING, ["0.95", "1.00", "1.05"], "pu"),
      key("above band", ABOVE_BAND, "dot"),
    ],
  },
  Ratio: {
    colors: DIVERGING,
    shade: (world, frame, device) => (frame.running[device] ? shade(frame.ratio[device], -1, 1, DIVERGING.length) : -1),
    rank: (index) => Math.abs(index - (DIVERGING.length - 1) / 2),
    legend: () => ["absorbs", scaleLegend(DIVERGING, ["≤ −1", "0", "≥ +1"], "injects")],
  },
  Islands: {
    colors: ISLAND_COLORS,
    shade: (world, frame, device) => {
      const island = frame.island[device];
      if (island < 0) return ISLAND_COLORS.length - 1;
      return island && 1 + ((island - 1) % (ISLAND_COLORS.length - 2));
    },
    legend: () => [
      key("its zone's largest group", ISLAND_COLORS[0], "dot"),
      span("key", ...ISLAND_COLORS.slice(1, -1).map((color) => key("", color, "dot")), "islands"),
      key("in no group", DOWN.color, "dot"),
    ],
  },
  Charge: {
    colors: SEQUENTIAL,
    shade: (world, frame, device) =>
      world.devices.kind[device] === BATTERY ? shade(frame.soc[device], 0, 1, SEQUENTIAL.length) : -1,
    legend: () => [scaleLegend(SEQUENTIAL, ["0", "50", "100"], "% of each battery's capacity")],
  },
  Reason: {
    colors: ROLES.map((role) => role.color),
    shade: (world, frame, device) => roleOf(frame, device),
    loud: (index) => ROLES[index].name === "leading",
    listsUsed: true,
    legend: (used) => used.map((index) => key(ROLES[index].name, ROLES[index].color, "dot")),
  },
};
