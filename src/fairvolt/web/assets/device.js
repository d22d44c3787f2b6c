// The chosen device, and why it acts as it does.

function ratioInWords(u) {
  if (Math.abs(u) < NEUTRAL_RATIO) return "neutral";
  const verb = u > 0 ? "injects" : "absorbs";
  if (Math.abs(u) <= 1) return `${verb} ${percent(Math.abs(u))} of headroom`;
  return `${verb} all headroom, ${percent(Math.abs(u) - 1)} of reserve`;
}

function groupInWords(world, frame, device) {
  const zone = world.devices.zone[device];
  const sizes = frame.groupSizes[zone];
  if (frame.island[device] < 0) return `none, in zone ${world.zones[zone]}`;
  const members = counted(sizes.get(frame.group[device]), "device");
  return `${members} of zone ${world.zones[zone]}${sizes.size > 1 ? `, one of ${sizes.size} groups` : ""}`;
}

/** Where its voltage really stands in its group, on the side that it works against. */
function rankInWords(frame, world, device) {
  const side = frame.ratio[device] ? -Math.sign(frame.ratio[device]) : Math.sign(frame.v_pu[device] - 1) || 1;
  const { zone } = world.devices;
  const beyond = frame.v_pu.filter(
    (v, other) => zone[other] === zone[device] && frame.group[other] === frame.group[device] && side * (v - frame.v_pu[device]) > 0,
  );
  return `${beyond.length ? fixed(beyond.length) : "none"} of its group ${beyond.length > 1 ? "are" : "is"} at a ${side > 0 ? "higher" : "lower"} voltage`;
}

function sunInWords(frame, device, kva) {
  const [available, derated] = [frame.sun_of_kva[device], frame.derated_of_kva[device]].map((share) => `${fixed(share * kva, 2)} kW`);
  if (!frame.derated_of_kva[device]) return `${available} available`;
  if (!frame.enrolled[device] && !frame.p_of_kva[device]) return `${derated}, unused while it is not enrolled`;
  return `${available} available, and ${derated} more lost to its derating`;
}

function deviceFacts({ world, frame, isStale }, device) {
  const { kind, kva, kw, kwh, soc_max } = world.devices;
  const [v, error] = [frame.v_pu[device], frame.sensor_error_pu[device]];
  const silentS = frame.silent_s[device];
  const misread = Math.abs(error) > 0.003 ? `, but it reads ${fixed(v + error, 3)}` : "";
  const jobKw = frame.job_of_kva[device] * kva[device];
  const besideJob = Number.isNaN(jobKw) ? "" : ", on top of its program";
  const facts = [
    ["Voltage", `${fixed(v, 4)} pu at bus ${world.buses.name[world.devices.bus[device]]}${misread}`],
    ["Aims for", frame.running[device] ? `ratio ${fixed(frame.ratio[device], 2)}: ${ratioInWords(frame.ratio[device])}${besideJob}` : "–"],
  ];
  if (world.kinds[kind[device]] === "switch") facts.pop();
  if (kva[device] > 0) {
    const [p, q] = [frame.p_of_kva[device] * kva[device], frame.q_of_kva[device] * kva[device]];
    facts.push(["Output", `${fixed(p, 2)} kW, ${fixed(q, 2)} kvar`]);
    const scale = frame.scale[device];
    const rerated = scale === 1 ? "" : `, ${percent(scale)} of its nameplate`;
    facts.push(["Rating", `${fixed(kw[device] * scale, 1)} kW, ±${fixed(kva[device] * scale * KVAR_SHARE, 1)} kvar, ${fixed(kva[device] * scale, 1)} kVA${rerated}`]);
  }
  if (kind[device] === BATTERY) {
    const range = `range ${fixed(frame.soc_floor[device] * 100)} to ${percent(soc_max[device])}`;
    facts.push(["Charge", `${percent(frame.soc[device], 1)} of ${fixed(kwh[device], 1)} kWh, ${range}`]);
    const job = jobKw ? `${jobKw > 0 ? "give" : "draw"} ${fixed(Math.abs(jobKw), 2)} kW` : "rest";
    if (besideJob) facts.push(["Program", `its owner's program has it ${job}`]);
  } else if (kva[device] > 0) {
    facts.push(["PV power", sunInWords(frame, device, kva[device])]);
    if (frame.limit_depth[device]) facts.push(["Export limit", `withholds ${fixed(frame.withheld_of_kva[device] * kva[device], 2)} kW of that`]);
  }
  facts.push(["Group", groupInWords(world, frame, device)]);
  if (frame.island[device] >= 0) facts.push(["Rank", rankInWords(frame, world, device)]);
  if (world.devices.host[device] >= 0) facts.push(["Host", fixed(world.devices.host[device])]);
  if (world.channel) facts.push(["Airtime", `radios in range ask for ${percent(frame.air_load[device])} of the air`]);
  if (!frame.running[device] || isStale) return facts;
  facts.push([world.channel ? "Heard, or would have" : "Last heard", silentS < 1 ? "within a second" : `${silentS >= 60 ? "over " : ""}${fixed(silentS)} s ago`]);
  return facts;
}

function wiringFacts({ world, frame }, bus) {
  const here = new Map(world.lineSwitches.filter(({ a, b }) => a === bus || b === bus).map(({ name, closed }) => [name, closed]));
  const switches = [...here].map(([name, closed]) => [`Switch ${name}`, closed ? "closed" : "open"]);
  return frame.transferred.has(bus) ? [...switches, ["Supply", "through a tie, and not its usual one"]] : switches;
}

function drawDevice(view) {
  const { world, frame, shownBus: bus, shownDevice: device } = view;
  const here = world.busDevices.get(bus) ?? [];
  const others = here.filter((other) => other !== device);
  const links = others.map((other) => linkButton(world.devices.name[other], () => view.selectBus(bus, other)));
  refill(byId("device-others"), others.join(), () => (links.length ? ["Also at this bus: ", ...links] : []));
  const show = (title, kind, why, facts) => {
    byId("device-title").textContent = title;
    byId("device-kind").textContent = kind;
    byId("device-why").replaceChildren(...why);
    byId("device-facts").replaceChildren(...[...stepperFacts(view, bus), ...wiringFacts(view, bus), ...(view.accounts?.facts(device) ?? []), ...facts].flatMap(([name, text]) => [element("dt", {}, name), element("dd", {}, text)]));
  };
  if (device < 0) {
    return show(world.buses.name[bus], "bus", [world.buses.watched[bus] ? "It has no device." : "It has no customer, so the band does not apply."], [["Voltage", voltageInWords(frame, bus)]]);
  }
  const role = roleOf(world, frame, device);
  const why = [key(element("b", {}, `${role.name}.`), role.color, "dot"), ` ${roleInWords(role, 1 - frame.limit_depth[device])}`];
  show(world.devices.name[device], world.kinds[world.devices.kind[device]], why, deviceFacts(view, device));
}
