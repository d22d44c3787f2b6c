// Building elements and writing numbers. Text only ever enters the page as text nodes.

const byId = (id) => document.getElementById(id);

function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const span = (className, ...children) => element("span", { className }, ...children);

const numberFormats = []; // by decimals: making one costs far more than using it

function fixed(value, digits = 0) {
  if (!Number.isFinite(value)) return "–";
  numberFormats[digits] ??= new Intl.NumberFormat("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
  const text = numberFormats[digits].format(Math.abs(value));
  return value < 0 && /[1-9]/.test(text) ? `−${text}` : text;
}

const withUnit = (value, digits, unit) => (Number.isFinite(value) ? `${fixed(value, digits)}${unit}` : "–");
const percent = (share, digits = 0) => withUnit(Number.isFinite(share) ? share * 100 : NaN, digits, "%");
const counted = (count, one, many = `${one}s`) => `${fixed(count)} ${count === 1 ? one : many}`;

let START_OF_RUN_S = null; // after midnight, if the run is of a day

function timeOfDay(afterMidnightS, withSeconds = true) {
  const clock = new Date(1000 * afterMidnightS).toISOString().slice(11, withSeconds ? 19 : 16);
  return afterMidnightS < 86400 ? clock : `day ${Math.floor(afterMidnightS / 86400) + 1}, ${clock}`;
}

/** The time of day if there is one; else seconds, and from an hour on also as a clock would count them. */
function timeInWords(seconds, digits) {
  if (START_OF_RUN_S !== null) return timeOfDay(START_OF_RUN_S + seconds);
  const text = `${fixed(seconds, Number.isInteger(seconds) ? 0 : digits)} s`;
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  return hours ? `${text} (${hours} h ${String(minutes).padStart(2, "0")} min)` : text;
}

function tableRow(cells, tag = "td") {
  const row = element("tr");
  for (const cell of cells) row.append(cell instanceof HTMLTableCellElement ? cell : element(tag, {}, cell));
  return row;
}

const numberCell = (text, className = "") => element("td", { className: `number ${className}` }, text);

/** A narrow screen has no row of headings, and shows the label in the cell. */
function labelled(cell, label) {
  cell.dataset.label = label;
  return cell;
}

const timeCell = (seconds) => numberCell(Number.isFinite(seconds) ? timeInWords(seconds, 1) : "–");

function linkButton(text, onclick) {
  return element("button", { type: "button", className: "link", onclick }, text);
}

/** Hides a box's list of suggestions at Escape, or at a press anywhere else. */
function closeWhenLeft(list, box) {
  addEventListener("pointerdown", ({ target }) => (list.hidden ||= target !== box && !list.contains(target)));
  addEventListener("keydown", ({ key }) => (list.hidden ||= key === "Escape"));
}

/** A legend entry. `shape` is a class of the style sheet: line, dash, area or dot. */
function key(label, color, shape = "line") {
  const mark = span(`mark ${shape}`);
  mark.style.color = color;
  return span("key", mark, label);
}

function showTip(event, ...lines) {
  const tip = byId("tip");
  tip.replaceChildren(...lines.map((line) => element("div", {}, line)));
  tip.hidden = false;
  const x = event.clientX + 14 + tip.offsetWidth > innerWidth ? event.clientX - 14 - tip.offsetWidth : event.clientX + 14;
  tip.style.left = `${Math.max(0, x)}px`;
  tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
}

function hideTip() {
  byId("tip").hidden = true;
}

/** Calls `redraw` whenever a canvas's box changes. Asking for its size at each draw would lay the page out each time. */
function watchCanvases(redraw) {
  const measure = (canvas) =>
    (canvas.box = { left: canvas.offsetLeft, top: canvas.offsetTop, width: canvas.clientWidth, height: canvas.clientHeight });
  const observer = new ResizeObserver((changes) => {
    for (const { target } of changes) measure(target);
    redraw();
  });
  for (const canvas of document.querySelectorAll("canvas")) {
    measure(canvas);
    observer.observe(canvas);
  }
}

const CANVAS_FONT = `11px ${getComputedStyle(document.body).fontFamily}`;

/** Clears a watched canvas, and fits it to its box at the screen's density. */
function freshCanvas(canvas) {
  const { width, height } = canvas.box;
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = CANVAS_FONT;
  return { pen, width, height };
}

/** Fills `parent` with `make()`, unless it was last filled for the same `subject`. */
function refill(parent, subject, make) {
  if (parent.subject === subject) return;
  parent.subject = subject;
  parent.replaceChildren(...make());
}

/** Wraps `draw` so that any number of calls between two screen refreshes draw once. */
function oncePerRefresh(draw) {
  let asked = false;
  return () => {
    if (asked) return;
    asked = true;
    requestAnimationFrame(() => {
      asked = false;
      draw();
    });
  };
}
