// Finding a device, bus, feeder, regulator or switch by any part of its name, in any letter case.

const MOST_FOUND = 8;

class Search {
  constructor(view) {
    this.view = view;
    const box = byId("find");
    box.oninput = () => this.offer(box.value);
    box.onkeydown = (event) => {
      if (event.key === "Enter") byId("found").querySelector("button")?.click();
    };
    closeWhenLeft(byId("found"), box);
  }

  /** Whole names first, then those that start with the text, then the rest. */
  matches(text) {
    const { view } = this;
    const { devices, buses, feeders, steppers, lineSwitches } = view.world;
    const switchBus = new Map(lineSwitches.map(({ name, b }) => [name, b])); // one of several phases has a row for each
    const kinds = [
      ["device", devices.name, (device) => view.reveal(devices.bus[device], device)],
      ["feeder", feeders, (feeder) => view.selectFeeder(feeder)],
      ["bus", buses.name, (bus) => view.reveal(bus)],
      ["regulator or capacitor", steppers.map(({ name }) => name), (i) => view.reveal(steppers[i].bus)],
      ["switch", [...switchBus.keys()], (i) => view.reveal([...switchBus.values()][i])],
    ];
    const [wanted, ranks] = [text.toLowerCase(), [[], [], [], []]];
    for (const [kind, names, show] of kinds) {
      names.forEach((name, i) => {
        const at = name.toLowerCase().indexOf(wanted);
        if (at >= 0) ranks[name === text ? 0 : name.length === text.length ? 1 : at ? 3 : 2].push({ kind, name, show: () => show(i) });
      });
    }
    return ranks.flat();
  }

  offer(typed) {
    const [text, list] = [typed.trim(), byId("found")];
    const found = text ? this.matches(text) : [];
    const choice = ({ kind, name, show }) => {
      const choose = () => {
        list.hidden = true;
        show();
      };
      return element("div", {}, linkButton(name, choose), " ", span("quiet", kind));
    };
    const note = !found.length ? "No name has this in it." : found.length > MOST_FOUND ? `and ${fixed(found.length - MOST_FOUND)} more` : "";
    list.replaceChildren(...found.slice(0, MOST_FOUND).map(choice), element("div", { className: "quiet" }, note));
    list.hidden = !text;
  }
}
