"""The largest input that is accepted. Anything past these is refused before it is parsed or expanded."""

MAX_DEVICES = 1_000_000
MAX_BUSES = 2_000_000
MAX_ZONES = 20_000
MAX_LINKS = 10_000_000
MAX_LINKS_PER_DEVICE = 255
MAX_LINE_SWITCHES = 20_000
MAX_NEIGHBORS = 64
MAX_EVENTS = 50_000
MAX_OVERRIDES = 1_000
MAX_SELECTED = 200_000_000  # buses and devices, summed over the events that have a selector
MAX_PROFILE_ROWS = 1_000_000
MAX_DURATION_S = 7 * 86_400
NEVER_S = 429_000_000  # 13.6 years: ticks have 32 bits, so here even a run with no end stops
MAX_DELAY_MS = 60_000
MAX_SEED = 2**32 - 1
MAX_HOSTS = 10_000
MAX_METER_ERROR_PU = 0.05
TIMING_RANGES_S = {"lag_s": (0.0, 600.0), "poll_s": (0.1, 600.0), "dead_s": (0.0, 60.0)}  # of an inverter
NARROWEST_BAND_PU = 0.04
MAX_COLUMNS = 200
MAX_CSV_BYTES = 400 * 2**20
MAX_TOML_BYTES = 32 * 2**20
MAX_CIRCUIT_BYTES = 2 * 2**30
