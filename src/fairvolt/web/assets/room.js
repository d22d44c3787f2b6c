// The control room's part of the fleet's page: orders and who gave them, one device, and the buttons.

const GIVING_MS = 180_000;
const MOST_ORDERS = 100;
const NOT_RUNNING = {
  recovering: "It waits for its neighbors to confirm its record, and leaves its inverter alone until then.",
  starting: ROLES.WAITING.text,
  unmeasured: "It has no current reading of its inverter, so it commands nothing.",
  stopped: ROLES.DOWN.text,
  fenced: "A later start of its controller has taken over.",
};
const SERVICES = {
  dead_bus: "Its bus was dead at its last reading, so it is not commanded, and its reading moves nobody.",
  tripped: "Its inverter has tripped or is disconnected, and gives nothing until it returns to service.",
};
const MODES = {
  watching: "Its box only watches: nobody has engaged it, so its inverter keeps its own settings.",
  probing: "Its box is probing the inverter, and will then drive it.",
  releasing: "Its box is handing the inverter back to its own settings.",
};

// A switch may have moved the picked device. While there is a `follow`, the chosen zone is the one that it has named since.
const room = { zone: "", device: null, follow: null, rights: null, orders: {}, isGiving: false, pauseId: null, answeredAtMs: NaN };
const ageInWords = (ageS) => (ageS > 10 ? `as of ${fixed(ageS)} s ago` : "");
const mayGive = (verb, zone) => Boolean(pageToken() && zone && room.rights?.[verb] && (room.rights.zones?.includes(zone) ?? true));

function byline({ author, author_revoked, given_at, reason }) {
  const who = author ? `by ${author}${author_revoked ? " (key since revoked)" : ""} at ${given_at.replace("T", " ").replace("Z", " UTC")}` : "";
  return [who, reason].filter(Boolean).join(": ");
}

const orderInWords = (order) => `${order.order.replace("_", "-")} ${order.name ?? order.id} (${order.terms})`;

function showOutcome(text, answeredAtMs = NaN) {
  [byId("outcome").textContent, room.answeredAtMs] = [text, answeredAtMs];
  showOrders();
}

async function give(order, zone, id, name = id) {
  const reason = byId("reason").value.trim();
  if (!reason) {
    showOutcome("First give a reason, for whoever finds this later.");
    return byId("reason").focus();
  }
  room.isGiving = true;
  showOutcome(`Sending the ${order} to ${zone}…`);
  const options = { method: "POST", headers: { Authorization: `Bearer ${pageToken()}` }, body: JSON.stringify({ order, zone, id, reason }) };
  const message = (await ask("press", options, GIVING_MS))?.message ?? "The dashboard does not answer. The order may be in force: press again.";
  // Until it is settled, a second press is the same pause.
  if ([": acknowledged", ": refused"].some((outcome) => message.startsWith(zone + outcome))) [room.pauseId, byId("reason").value] = [null, ""];
  room.isGiving = false;
  showOutcome(message.replace(id, () => name), Date.now());
}

function showOrders() {
  const { zone, orders: { orders, unsure = {}, reason, age_s }, isGiving } = room;
  const own = (orders ?? []).filter((order) => !zone || order.zone === zone).toSorted((a, b) => (b.order === "pause") - (a.order === "pause"));
  const doubted = Object.keys(unsure).filter((name) => !zone || name === zone);
  const where = doubted.length > 3 ? counted(doubted.length, "zone") : doubted.join(", ");
  const doubt = doubted.length ? `${own.length ? "there may be more" : "unknown"} in ${where}: ${unsure[doubted[0]]}` : "";
  const count = !orders ? (reason ?? "asking…") : own.length > MOST_ORDERS ? `${MOST_ORDERS} of ${fixed(own.length)}` : own.length || doubt ? "" : "none";
  byId("orders-note").textContent = [count, doubt, ageInWords(age_s)].filter(Boolean).join("; ");
  const shown = own.slice(0, MOST_ORDERS);
  // Rebuilt only when it changes, or a press could fall between two buttons.
  refill(byId("orders"), JSON.stringify([shown.map((order) => [order.zone, order.id]), isGiving, room.rights]), () =>
    shown.map((order) => {
      const button = element("button", { type: "button", disabled: isGiving, onclick: () => give("resume", order.zone, order.id, order.name) }, "Resume");
      return tableRow([order.zone, "", "", order.order === "pause" && mayGive("resume", order.zone) ? button : ""]);
    }),
  );
  shown.forEach((order, at) => {
    const [, what, who] = byId("orders").rows[at].cells;
    [what.textContent, who.textContent] = [orderInWords(order), byline(order)];
  });
  const answeredS = (Date.now() - room.answeredAtMs) / 1000;
  byId("outcome-age").textContent = answeredS >= 0 ? `The answer of ${fixed(answeredS)} s ago:` : "";
  byId("no-token").hidden = !room.rights || Boolean(pageToken());
  byId("giving").hidden = !(pageToken() && room.rights);
  Object.assign(byId("pause"), { textContent: zone ? `Pause ${zone}` : "Choose a zone to pause", disabled: isGiving || !mayGive("pause", zone) });
}

function whyInWords(state) {
  if (state.status) return `${state.status === "retry" ? "It does not answer" : "Refused"}: ${state.reason}.`;
  const role = ROLES[state.why?.toUpperCase()] ?? ("position" in state ? ROLES.STEPPER : ROLES.OTHER);
  const own = SERVICES[state.service] ?? NOT_RUNNING[state.state] ?? MODES[state.mode] ?? roleInWords(role, state.limit);
  return state.problem ? `${own} Its problem: ${state.problem}.` : own;
}

function zoneFacts({ zone, zone_in_tables: usual }) {
  if (zone) return [["zone", zone === (usual ?? zone) ? zone : `${zone}, to which a switch has moved it from ${usual}`]];
  return usual ? [["zone", `unknown now; the tables have it in ${usual}`]] : [];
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
  facts.unshift(...zoneFacts(state ?? {}));
  for (const order of state?.orders ?? []) facts.push(["order", `${orderInWords(order)} ${byline(order)}`]);
  byId("device-facts").replaceChildren(...facts.flatMap(([name, text]) => [element("dt", {}, name), element("dd", {}, text)]));
}

/** `onText` filters the zones, and `choose` takes a zone's name. */
function offerRoom(onText, choose) {
  const pick = (device) => {
    [room.device, byId("found").hidden, byId("find").value] = [device, true, ""];
    onText("");
    showDevice(null);
    choose("");
    room.follow = { choose, sinceMs: Date.now() };
  };
  const search = async () => {
    const text = byId("find").value.trim();
    onText(text);
    const found = (await ask(`find?about=${encodeURIComponent(text)}`))?.found ?? [];
    if (text !== byId("find").value.trim()) return null;
    byId("found").hidden = !found.length;
    byId("found").replaceChildren(...found.map((device) => linkButton(device, () => pick(device))));
    return { text, found };
  };
  byId("find").oninput = search;
  closeWhenLeft(byId("found"), byId("find"));
  byId("find").onkeydown = async ({ key }) => {
    const { text, found } = (key === "Enter" && (await search())) || {};
    const isAlike = (name) => name.toLowerCase() === text?.toLowerCase() && !found.includes(text);
    const zone = zoneRows.has(text) ? text : [...zoneRows.keys()].find(isAlike);
    if (zone) [byId("found").hidden] = [true, choose(zone)];
    else if (text) pick(found[0] ?? text); // one that was installed since is in no table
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
  if (!device || device !== room.device) return;
  showDevice(state ?? { status: "retry", reason: "the dashboard is lost", age_s: 0 });
  const { follow } = room;
  if (follow && state?.zone && state.zone !== room.zone && 1000 * state.age_s <= Date.now() - follow.sinceMs) {
    follow.choose(state.zone);
    room.follow = follow;
  }
}
