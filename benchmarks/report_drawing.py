"""Times opening and redrawing a report in Chromium, with no GPU: `python benchmarks/report_drawing.py FILE`."""

import shutil
import time
from pathlib import Path

import numpy as np
from arguments import arguments
from playwright.sync_api import sync_playwright

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
QUIET += ["--disable-component-update", "--disable-sync"]

MOVES = {
    "move the slider": "slider.value = (3 * i) % slider.max; slider.dispatchEvent(new Event('input'))",
    "zoom the map": "map.dispatchEvent(new WheelEvent('wheel',"
    " {deltaY: i < 30 ? -20 : 20, clientX: 200, clientY: 260}))",
}
TIMED = """async () => {
  const [slider, map] = ["slider", "map"].map((id) => document.getElementById(id));
  const times = [];
  for (let i = 0; i < 60; i++) {
    const began = performance.now();
    MOVE;
    await new Promise(requestAnimationFrame);
    times.push(performance.now() - began);
  }
  return times;
}"""


def main(path):
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET)
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        began_s = time.perf_counter()
        page.goto(Path(path).resolve().as_uri())
        page.wait_for_selector("body[data-drawn-at]")
        print(f"open: {time.perf_counter() - began_s:.1f} s")
        for name, move in MOVES.items():
            median, slow = np.quantile(page.evaluate(TIMED.replace("MOVE", move)), [0.5, 0.95])
            print(f"{name}: {median:.0f} ms a frame, {slow:.0f} ms at the 95th percentile")


if __name__ == "__main__":
    main(arguments(__doc__, file=...).file)
