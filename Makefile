# Each target does its own set-up. All it needs is Linux and Python 3.11 or later.
PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed

TESTS ?= tests
POOLS := PYTHONPATH=tests $(BIN)/python -m pools

.PHONY: help install demo fetch test times drills lint format lock

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "make %-8s %s\n", $$1, $$2 }' Makefile

install: $(INSTALLED) ## Install siteswitch and the locked dependencies into .venv

demo: $(INSTALLED) ## Move a live site, lose it, and repair it, on a lab of its own
	$(BIN)/siteswitch demo

fetch: $(INSTALLED) ## Fetch the servers and packages that the tests install
	$(POOLS).fetch build/wheels

test: $(INSTALLED) ## Run the tests; TESTS=PATH picks some, WORKERS=N sets how many labs run at once
	$(POOLS) $(TESTS)

times: $(INSTALLED) ## Record the time and the cores that each test of the last `make test` took, by which they are scheduled
	$(POOLS).times build/tests

# Many drills start an `ha` lab, which takes about 12 cores and 15 GiB.
DRILLS_AT_ONCE ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { \
	n = int((cores + 8) / 12); fit = int($$2 / 15 / 2^20); if (fit < n) n = fit; print (n < 1 ? 1 : n) }' /proc/meminfo)

drills: $(INSTALLED) ## Run the long fault drills, which `make test` leaves out
	$(BIN)/pytest -n $(DRILLS_AT_ONCE) -m long

lint: $(INSTALLED) ## Check style, types and the rules on imports
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

format: $(INSTALLED) ## Format the code
	$(BIN)/ruff check --fix-only
	$(BIN)/ruff format

lock: $(INSTALLED) ## Bring constraints.txt in line with pyproject.toml
	$(BIN)/uv pip compile --quiet --python $(BIN)/python --universal --python-version 3.11 --all-extras \
		--no-annotate --custom-compile-command "make lock" --output-file constraints.txt pyproject.toml

$(INSTALLED): pyproject.toml constraints.txt
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable ".[lab,dev]"
	$(BIN)/python -m compileall -q src
	touch $@
