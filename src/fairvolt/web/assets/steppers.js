// Regulators and switched capacitors: where each stands, who drives it, and why it last stepped.

// By the names of signals.Why, which a member reports itself, and of steppers.py.
const STEP_REASONS = {
  AT_LIMIT: "a customer of its section was at a limit, or soon would be",
  RELIEVING: "to take over from the inverters, or to win back its margin",
  MAKING_ROOM: "to make room for a step upstream, or for inverters that work for customers upstream",
  COVERING: "for the customers of a regulator below it, which is slow or at the end of its range",
  OWN: "its own control, by its set-point",
  DOWN: "its own control, while its controller was down",
  PAUSED: "its own control, while its zone was paused",
  OPTED_OUT: "its own control, by an order",
  FALLBACK: "its own control, while it heard nobody",
  WAITING: "its own control, while its controller was starting",
  RETIRED: "its own control, while it was not enrolled",
};
const STEP_VERBS = { regulator: ["lowered", "raised"], capacitor: ["opened", "closed"] };
const stepReason = (why) => STEP_REASONS[why] ?? "its controller gave no reason";

function positionInWords({ kind }, position) {
  if (kind === "regulator") return `tap ${position > 0 ? "+" : ""}${fixed(position)}`;
  return position > 1 ? `${fixed(position)} steps on` : position ? "on" : "off";
}

/** Every step, in order of time. `moves` has each stepper's [t_s, position, why], its first position included. */
function stepsOf({ steppers }, moves) {
  const steps = moves.flatMap((own, which) => own.slice(1).map(([at_s, to, why], i) => ({ which, at_s, from: own[i][1], to, why })));
  for (const step of steps) step.text = `${steppers[step.which].name} to ${positionInWords(steppers[step.which], step.to)}: ${stepReason(step.why)}`;
  return steps.sort((a, b) => a.at_s - b.at_s);
}

function driverInWords(world, frame, device) {
  if (device === undefined) return "its own control";
  if (isDown(frame, device)) return "its own control: the controller is down";
  const why = frame.enrolled[device] ? world.whys[frame.why[device]] : "RETIRED";
  return { FALLBACK: "its own control: the controller hears nobody", WAITING: "starting", PAUSED: "its own control: paused", OPTED_OUT: "its own control: opted out", RETIRED: "its own control" }[why] ?? "the consensus";
}

function stepperState({ world, frame, moves }, which) {
  const [one, own] = [world.steppers[which], moves[which]];
  const at = indexAt(own.map(([t]) => t), frame.t_s);
  const device = memberOf(world, one);
  return {
    position: positionInWords(one, own[at]?.[1] ?? NaN),
    driver: driverInWords(world, frame, device),
    down: isDown(frame, device),
    step: at ? `${STEP_VERBS[one.kind][Number(own[at][1] > own[at - 1][1])]} at ${timeInWords(own[at][0], 1)}` : "none yet",
    why: at ? stepReason(own[at][2]) : "",
  };
}

function memberOf(world, { name }) {
  const device = world.deviceByName.get(name);
  return world.kinds[world.devices.kind[device]] === "switch" ? device : undefined;
}

function stepperFacts(view, bus) {
  return view.world.steppers.flatMap((one, which) => {
    if (one.bus !== bus) return [];
    const { position, driver, step, why } = stepperState(view, which);
    return [[one.name, position], ["Driven by", driver], ["Last step", why ? `${step}: ${why}` : step]];
  });
}

function drawSteppers(view) {
  const states = view.world.steppers.map((one, which) => ({ ...one, ...stepperState(view, which) }));
  const row = ({ name, bus, position, driver, down, step, why }) =>
    tableRow([linkButton(name, () => view.goTo(-1, bus, memberOf(view.world, { name }))), position, span(down ? "bad" : "", driver), step, why]);
  fillRows("stepper-rows", states, row, "");
  const down = states.filter((state) => state.down).length;
  Object.assign(byId("steppers-reading"), { textContent: down ? `${fixed(down)} down` : "", className: "reading bad" });
}
