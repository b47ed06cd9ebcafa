PYTHON ?= python3
UV ?= uv
BIN := .venv/bin
INSTALLED := .venv/.installed
CORE_COUNT := $(shell nproc)
# A small district has about ten processes, which often wait. With 0 jobs, pytest runs the tests one after the other.
DISTRICT_JOB_COUNT := $(shell echo $$(($(CORE_COUNT) >= 16 ? $(CORE_COUNT) * 3 / 8 : $(CORE_COUNT) / 4)))
# The districts' timeouts need idle cores, so a small machine runs one stage at a time.
STAGE_COUNT := $(shell echo $$(($(CORE_COUNT) >= 16 ? 2 : 1)))
# Each stage prints its slowest tests, and records the duration of every test.
PYTEST = $(BIN)/pytest --quiet --dist worksteal --durations 10 --junit-xml build/$@.xml
PROCESS_TEST_DIRECTORIES := deployment district fixtures gateway upgrades

.PHONY: install demo test test-fast test-units test-processes test-districts test-full-size lint lock replay-matrix

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/gridquorum demo

test: $(INSTALLED)
	@$(MAKE) --no-print-directory --keep-going --output-sync --jobs $(STAGE_COUNT) test-units test-processes

# A full-size district needs the cores that the small ones use, so it follows them.
test-processes: $(INSTALLED)
	@$(MAKE) --no-print-directory --keep-going --jobs 1 test-districts test-full-size

test-fast: $(INSTALLED)
	$(PYTEST) -m "not district" --numprocesses auto $(PROCESS_TEST_DIRECTORIES:%=--ignore tests/%)

test-units: $(INSTALLED)
	nice -n 19 $(PYTEST) -m "not district" --numprocesses auto --maxprocesses 22

test-districts: $(INSTALLED)
	$(PYTEST) -m "district and not many_cores" --numprocesses $(DISTRICT_JOB_COUNT)

test-full-size: $(INSTALLED)
	$(PYTEST) -m many_cores

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Replays the pinned ledgers under each Python, with an old and the newest numpy.
REPLAY_PYTHONS ?= 3.11 3.12 3.13
replay-matrix:
	@set -e; seed=0; for python in $(REPLAY_PYTHONS); do \
		for numpy in "--with numpy==2.1.0" "--with numpy"; do \
			seed=$$((seed + 1)); \
			PYTHONPATH=src PYTHONHASHSEED=$$seed $(UV) run --quiet --no-project --isolated --python $$python \
				$$numpy --with 'numba==0.68.*' --with msgspec --with pynacl --with zstandard \
				python -m tests.golden.ledgers tests/golden/pins/ledgers.msgpack.zst; \
		done; \
	done

# Run after changing the dependencies in pyproject.toml. Existing pins stay as they are.
lock:
	$(UV) pip compile pyproject.toml --extra dev --universal --python-version 3.11 \
		--no-header --no-annotate --quiet --output-file requirements.lock

$(INSTALLED): requirements.lock pyproject.toml
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11+ is required; set PYTHON")'
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --no-compile --requirement requirements.lock
	$(BIN)/python -m pip install --quiet --no-deps --no-build-isolation --editable .
	$(BIN)/python -c 'import gridquorum.site.agent_core, gridquorum.validator.hosting.process as p; p.load_kernels()'
	touch $@
