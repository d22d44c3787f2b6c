// The control room's part of the fleet's page: orders and who gave them, one device, and the buttons.

const TOKEN = new URLSearchParams(location.hash.slice(1)).get("token");
const GIVING_MS = 180_000;
const MOST_ORDERS = 100;
const NOT_RUNNING = {
  recovering: "It waits for its neighbors to confirm its record, and leaves its inverter alone until then.",
  starting: ROLES.WAITING.text,
  unmeasured: "It has no current reading of its inverter, so it commands nothing.",
  stopped: ROLES.DOWN.text,
  fenced: "A later start of its controller has taken over.",
};
const MODES = {
  watching: "Its box only watches: nobody has engaged it, so its inverter keeps its own settings.",
  probing: "Its box is probing the inverter, and will then drive it.",
  releasing: "Its box is handing the inverter back to its own settings.",
};

const room = { zone: "", device: null, rights: null, orders: {}, isGiving: false, pauseId: null };
const ageInWords = (ageS) => (ageS > 10 ? `as of ${fixed(ageS)} s ago` : "");
const mayGive = (verb, zone) => Boolean(TOKEN && zone && room.rights?.[verb] && (room.rights.zones?.includes(zone) ?? true));

function byline({ author, author_revoked, given_at, reason }) {
  const who = author ? `by ${author}${author_revoked ? " (key since revoked)" : ""} at ${given_at.replace("T", " ").replace("Z", " UTC")}` : "";
  return [who, reason].filter(Boolean).join(": ");
}

const orderInWords = (order) => `${order.order.replace("_", "-")} ${order.name ?? order.id} (${order.terms})`;

async function give(order, zone, id) {
  const reason = byId("reason").value.trim();
  if (!reason) {
    byId("outcome").textContent = "First give a reason, for whoever finds this later.";
    return byId("reason").focus();
  }
  room.isGiving = true;
  byId("outcome").textContent = `Sending the ${order} to ${zone}…`;
  showOrders();
  const options = { method: "POST", headers: { Authorization: `Bearer ${TOKEN}` }, body: JSON.stringify({ order, zone, id, reason }) };
  const message = (await ask("press", options, GIVING_MS))?.message ?? "The dashboard does not answer. The order may be in force: press again.";
  byId("outcome").textContent = message;
  // Until it is settled, a second press is the same pause.
  if ([": acknowledged", ": refused"].some((outcome) => message.startsWith(zone + outcome))) [room.pauseId, byId("reason").value] = [null, ""];
  room.isGiving = false;
  showOrders();
}

function showOrders() {
  const { zone, orders: { orders, unsure = [], reason, age_s }, isGiving } = room;
  const own = (orders ?? []).filter((order) => !zone || order.zone === zone).toSorted((a, b) => (b.order === "pause") - (a.order === "pause"));
  const doubted = unsure.filter((name) => !zone || name === zone);
  const doubt = doubted.length ? `there may be more in ${doubted.length > 3 ? counted(doubted.length, "zone") : doubted.join(", ")}` : "";
  const count = !orders ? (reason ?? "asking…") : own.length > MOST_ORDERS ? `${MOST_ORDERS} of ${fixed(own.length)}` : own.length || doubt ? "" : "none";
  byId("orders-note").textContent = [count, doubt, ageInWords(age_s)].filter(Boolean).join("; ");
  const shown = own.slice(0, MOST_ORDERS);
  // Rebuilt only when it changes, or a press could fall between two buttons.
  refill(byId("orders"), JSON.stringify([shown.map((order) => [order.zone, order.id]), isGiving, room.rights]), () =>
    shown.map((order) => {
      const button = element("button", { type: "button", disabled: isGiving, onclick: () => give("resume", order.zone, order.id) }, "Resume");
      return tableRow([order.zone, "", "", order.order === "pause" && mayGive("resume", order.zone) ? button : ""]);
    }),
  );
  shown.forEach((order, at) => {
    const [, what, who] = byId("orders").rows[at].cells;
    [what.textContent, who.textContent] = [orderInWords(order), byline(order)];
  });
  byId("giving").hidden = !(TOKEN && room.rights);
  Object.assign(byId("pause"), { textContent: zone ? `Pause ${zone}` : "Choose a zone to pause", disabled: isGiving || !mayGive("pause", zone) });
}

function whyInWords(state) {
  if (state.status) return `${state.status === "retry" ? "It does not answer" : "Refused"}: ${state.reason}.`;
  const own = NOT_RUNNING[state.state] ?? MODES[state.mode] ?? (ROLES[state.why?.toUpperCase()] ?? ("position" in state ? ROLES.STEPPER : ROLES.OTHER)).text;
  return state.problem ? `${own} Its problem: ${state.problem}.` : own;
}

function showDevice(state) {
  byId("device-name").textContent = room.device;
  byId("device-note").textContent = ageInWords(state?.age_s);
  byId("device-why").textContent = state?.age_s === undefined ? "Asking it…" : whyInWords(state);
  const facts = !state || !("v_pu" in state) ? [] : [
    ["voltage", withUnit(state.v_pu, 4, " pu")],
    ["delivers", `${fixed(state.p_kw, 2)} kW, ${fixed(state.q_kvar, 2)} kvar`],
    ["ratio", fixed(state.ratio, 2)],
    ["rating", `${fixed(state.kva, 1)} kVA, ${percent(state.scale)} of what is installed`],
    ...(state.soc === null ? [] : [["charge", percent(state.soc)]]),
  ];
  for (const order of state?.orders ?? []) facts.push(["order", `${orderInWords(order)} ${byline(order)}`]);
  byId("device-facts").replaceChildren(...facts.flatMap(([name, text]) => [element("dt", {}, name), element("dd", {}, text)]));
}

/** `onText` filters the zones, and `choose` takes a zone's name. */
function offerRoom(onText, choose) {
  const pick = (device, zone) => {
    [room.device, byId("found").hidden, byId("find").value] = [device, true, ""];
    onText("");
    showDevice(null);
    if (zone) choose(zone);
  };
  const search = async () => {
    const text = byId("find").value.trim();
    onText(text);
    const found = (await ask(`find?about=${encodeURIComponent(text)}`))?.found ?? [];
    if (text !== byId("find").value.trim()) return null;
    byId("found").hidden = !found.length;
    byId("found").replaceChildren(...found.map(({ device, zone }) => linkButton(device, () => pick(device, zone))));
    return { text, found };
  };
  byId("find").oninput = search;
  byId("find").onkeydown = async ({ key }) => {
    const { text, found } = (key === "Enter" && (await search())) || {};
    if (zoneRows.has(text) && text) [byId("found").hidden] = [true, choose(text)];
    else if (text) pick(found[0]?.device ?? text, found[0]?.zone); // one that was installed since is in no table
  };
  byId("giving").onsubmit = (event) => event.preventDefault();
  byId("pause").onclick = () => {
    if (room.pauseId?.zone !== room.zone) room.pauseId = { zone: room.zone, id: crypto.getRandomValues(new Uint32Array(1))[0].toString(16).padStart(8, "0") };
    give("pause", room.zone, room.pauseId.id);
  };
}

async function followRoom() {
  const device = room.device;
  const [own, state] = await Promise.all([ask("room"), device && ask(`device?about=${encodeURIComponent(device)}`)]);
  Object.assign(room, own?.orders ? own : { orders: { reason: own?.message ?? "unknown, since the dashboard does not answer" } });
  showOrders();
  if (device && device === room.device) showDevice(state ?? { status: "retry", reason: "the dashboard is lost", age_s: 0 });
}
