// Why a device acts as it does. A controller's own word is shown as its word, since it knows only what it has heard.

// By the names of signals.Why, and then those that the page works out itself.
const ROLES = {
  IDLE: { name: "idle", color: "#b4bac3", text: "Its rule asks nothing of it." },
  FOLLOWING: { name: "following", color: SKY, text: "It follows its group's ratio." },
  LEADING: { name: "own need", color: ORANGE, text: "It reports that its own bus asks for this ratio, and that it has heard of no greater need." },
  DROOP: { name: "droop", color: GOLD, text: "It reports that its own voltage makes it do more than its group." },
  FALLBACK: { name: "fallback", color: PURPLE, text: "It hears nobody, so it acts on its own voltage alone." },
  CONFLICT: { name: "conflict", color: ABOVE_BAND, text: "It reports that its group has high and low buses that no common ratio fixes." },
  DOUBTED: { name: "doubted", color: BLUE, text: "It reports that its neighbors do not bear out its voltage reading." },
  RECHARGING: { name: "recharging", color: GREEN, text: "Its group is bringing its batteries' charge back." },
  WAITING: { name: "starting", color: "#7a6a00", text: "It holds neutral until it has its epoch and its durable record." },
  RETIRED: { name: "not enrolled", color: MUTED, text: "It is not enrolled, so fairvolt does not drive it." },
  PAUSED: { name: "paused", color: "#5b2ee0", text: "An operator has paused its zone, so control leaves it alone." },
  OPTED_OUT: { name: "opted out", color: "#8c7a5b", text: "Its owner has opted out for now. It only reports its voltage." },
  DISOBEYED: { name: "not obeyed", color: "#a65628", text: "Its inverter gave no vars, or the opposite ones, so the controller has stopped driving it for a while." },
  DOWN: { name: "down", color: "#000000", text: "Its controller is not running. An inverter ramps to its standby curve, or to neutral if it has none, and a regulator or capacitor goes back to its own control." },
  STANDBY: { name: "standby curve", color: "#00767a", text: "No command is in force, so its inverter gives vars by its own voltage, on the curve that its controller left in it." },
  TRIPPED: { name: "tripped", color: "#e0218a", text: "Overvoltage or an outage has stopped it, and it waits for a normal voltage." },
  DEAD_BUS: { name: "off the grid", color: "#4a3b2a", text: "Its bus is dead, so it gives nothing, and its reading moves nobody." },
  BACKUP: { name: "carrying its home", color: "#6fae1f", text: "Its bus is dead. It supplies its own home, and is not commanded." },
  STEPPER: { name: "regulator or capacitor", color: "#8c6d31", text: "Its controller steps it for the customers that it feeds." },
  OTHER: { name: "other", color: "#7f7fbf", text: "Its rule gives a reason that this page does not know." },
};
const ROLE_LIST = Object.values(ROLES);
const NEUTRAL_RATIO = 0.003;
const STOPPED_SERVICE = [1, 2]; // trips.Service
const OFF_GRID_SERVICE = { 4: ROLES.DEAD_BUS, 5: ROLES.BACKUP };

const isDead = (frame, bus) => Boolean(frame?.closed) && Number.isNaN(frame.bus_v_pu[bus]);
const voltageInWords = (frame, bus) => (isDead(frame, bus) ? "dead" : `${fixed(frame.bus_v_pu[bus], 4)} pu`);
const isDown = (frame, device) => !frame.running[device] && frame.enrolled[device] > 0;

/** `limit` is the share of its rated power that an export limit leaves it. */
function roleInWords(role, limit = 1) {
  if (limit >= 1) return role.text;
  return `An export limit holds it to at most ${percent(limit)} of its rated power. ${role === ROLES.IDLE ? "Its rule asks no more of it." : role.text}`;
}

function roleOf(world, frame, device) {
  if (frame.service[device] in OFF_GRID_SERVICE) return OFF_GRID_SERVICE[frame.service[device]];
  if (frame.standby[device] && !STOPPED_SERVICE.includes(frame.service[device])) return ROLES.STANDBY;
  if (isDown(frame, device)) return ROLES.DOWN;
  if (!frame.enrolled[device]) return ROLES.RETIRED;
  if (STOPPED_SERVICE.includes(frame.service[device])) return ROLES.TRIPPED;
  const role = ROLES[world.whys[frame.why[device]]] ?? ROLES.OTHER;
  if (world.kinds[world.devices.kind[device]] === "switch") return role === ROLES.WAITING ? role : ROLES.STEPPER;
  // In calm weather radios say little. A device that hears nobody and has nothing to do is no outage.
  const neutral = Math.abs(frame.ratio[device]) < NEUTRAL_RATIO;
  return neutral && [ROLES.FALLBACK, ROLES.LEADING, ROLES.DROOP].includes(role) ? ROLES.IDLE : role;
}
