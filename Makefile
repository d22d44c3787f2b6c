PYTHON ?= python3
VENV ?= .venv

.PHONY: demo pilot quick test lint

demo: $(VENV)/.installed
	$(VENV)/bin/fairvolt run cloud --channel fsk150 --out out/demo

pilot: $(VENV)/.installed-pilot
	$(VENV)/bin/fairvolt pilot --out out/pilot

quick: $(VENV)/.installed-test
	$(VENV)/bin/pytest -q -n logical --maxprocesses 4 @tests/quick.txt

test: $(VENV)/.installed-test
	$(VENV)/bin/pytest -q -n logical --maxprocesses 28 --dist worksteal -m 'not real_time' $(TEST_OPTIONS)
	QUIET_CORES=1 $(VENV)/bin/pytest -q -n logical --dist worksteal -m real_time $(TEST_OPTIONS)

lint: $(VENV)/.installed-dev
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

$(VENV)/.installed: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --editable .
	$(VENV)/bin/python -m compileall -q src
	touch $@

$(VENV)/.installed-%: $(VENV)/.installed
	$(VENV)/bin/pip install --quiet --editable '.[$*]'
	touch $@
