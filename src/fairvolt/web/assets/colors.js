// Colors that stay apart under the common forms of color blindness: blue against orange, and Okabe and Ito's set.

const INK = "#1c2430";
const MUTED = "#5d6877";
const RULE = "#e6e9ee";
const WIRE = "#d5d9df";
const BLUE = "#0b6bb0";
const ORANGE = "#d55e00";
const GREEN = "#00876a";
const PURPLE = "#a8558a";
const GOLD = "#e69f00";
const SKY = "#56b4e9";

let [V_LOW, V_HIGH] = [NaN, NaN]; // each page sets its scenario's band
const bandRange = () => [V_LOW - 0.01, V_HIGH + 0.01];
const OUTAGE_SHADE = "#e3d9cc";
const TRANSFER_HALO = "#ffe08a";
const HALO = "#f9c4cf";
const BELOW_BAND = "#0a1650";
const ABOVE_BAND = "#6b0016";
const BELOW_NO_CUSTOMER = "#7a5fd0";
const ABOVE_NO_CUSTOMER = "#e0218a";

/** `count` colors blended evenly through `stops`. */
function blend(stops, count) {
  const channels = stops.map((hex) => [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16)));
  return Array.from({ length: count }, (_, i) => {
    const place = (i / (count - 1)) * (stops.length - 1);
    const first = Math.min(Math.floor(place), stops.length - 2);
    const mixed = channels[first].map((from, c) => from + (channels[first + 1][c] - from) * (place - first));
    return `rgb(${mixed.map(Math.round)})`;
  });
}

const DIVERGING = blend(["#1f77c4", "#7ab8e3", "#c3c7cc", "#f3b264", "#df6410"], 41);
const SEQUENTIAL = blend(["#e8c62c", "#5ec962", "#21918c", "#3b528b", "#440154"], 21);
const VOLTAGE_COLORS = [BELOW_BAND, BELOW_NO_CUSTOMER, ...DIVERGING, ABOVE_NO_CUSTOMER, ABOVE_BAND];

function shade(value, low, high, count) {
  return Math.round(Math.min(Math.max((value - low) / (high - low), 0), 1) * (count - 1));
}

const outOfBand = (v) => v < V_LOW || v > V_HIGH;

/** An index into VOLTAGE_COLORS. */
function voltageShade(v, customer) {
  if (v < V_LOW) return customer ? 0 : 1;
  return v > V_HIGH ? VOLTAGE_COLORS.length - (customer ? 1 : 2) : 2 + shade(v, V_LOW, V_HIGH, DIVERGING.length);
}
