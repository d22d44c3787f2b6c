"""Reading the dashboard and the report in a browser, as a user would."""

import csv

BELOW_BAND, ABOVE_BAND = (10, 22, 80), (107, 0, 22)

_FIND_COLOR = """([id, [r, g, b]]) => {
  const canvas = document.getElementById(id);
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const found = [];
  for (let i = 0; i < data.length; i += 4) {
    if (data[i] === r && data[i + 1] === g && data[i + 2] === b && data[i + 3] === 255) found.push(i / 4);
  }
  return found.map((at) => ({ x: at % canvas.width, y: Math.floor(at / canvas.width) }));
}"""


_LONGEST_LINES = """() => Object.fromEntries([...document.querySelectorAll(".chart")].map((chart) => {
  const canvas = chart.querySelector("canvas");
  const [width, height] = [canvas.width - 52, canvas.height - 18];
  const { data } = canvas.getContext("2d").getImageData(52, 0, width, height);
  const longest = (mark) => {
    const [r, g, b] = mark.style.color.match(/\\d+/g).map(Number);
    const within = Math.max(r, g, b) - Math.min(r, g, b) < 30 && r > 80 ? 20 : 70; // the grid is gray too
    const near = (at) => data[at + 3] > 100 && Math.hypot(data[at] - r, data[at + 1] - g, data[at + 2] - b) < within;
    let [run, most] = [0, 0];
    for (let x = 0; x < width; x++) {
      run = Array.from({ length: height }).some((_, y) => near(4 * (y * width + x))) ? run + 1 : 0;
      most = Math.max(most, run);
    }
    return most / width;
  };
  const isNotAxis = (mark) => mark.style.color !== "rgb(93, 104, 119)";
  const marks = [...chart.querySelectorAll(".legend .mark.line")].filter(isNotAxis);
  return [chart.querySelector("h2").textContent, Math.max(0, ...marks.map(longest))];
}))"""


def longest_lines(page):
    """For each chart, the share of its width that a line of its legend crosses without a break, by the pixels."""
    settle(page)
    return page.evaluate(_LONGEST_LINES)


def settle(page):
    page.evaluate("() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))")


def pixels(page, canvas, color):
    settle(page)
    return page.evaluate(_FIND_COLOR, [canvas, color])


def text(page, selector):
    settle(page)
    return page.inner_text(selector)


def reading(page, title):
    return text(page, f".chart:has(h2:text-is('{title}')) .reading")


def frame_times(page):
    return page.evaluate("() => JSON.parse(document.getElementById('data').textContent).film.t_s")


def drawn_at(page):
    settle(page)
    return float(page.get_attribute("body", "data-drawn-at"))


def states(page):
    """Each promise's state, as its card shows it."""
    cards = [card.text_content() for card in page.locator(".promise .state").all()]
    return [card.split(" ", 1)[1] for card in cards]


def cut_off(page):
    """The elements whose text is clipped, or must be scrolled sideways."""
    settle(page)
    return page.evaluate(
        """() => [...document.querySelectorAll("html, .panel, .scroll, .panel p, h1, h2, .legend, .reading")]
          .filter((e) => e.clientWidth && (e.scrollWidth > e.clientWidth + 1
            || (e.matches(".panel, p") && e.scrollHeight > e.clientHeight + 1)))
          .map((e) => e.innerText.slice(0, 60))"""
    )


def seek(page, t_s):
    page.fill("#slider", str(frame_times(page).index(t_s)))
    settle(page)


def find(page, name):
    page.fill("#find", name)
    page.press("#find", "Enter")
    settle(page)


def saved(page, table):
    with page.expect_download() as download:
        page.click(f"#save-{table}")
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))
