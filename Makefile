PYTHON ?= python3
UV ?= uv
BIN := .venv/bin
INSTALLED := .venv/.installed
# A small district has about ten processes, which often wait. With 0 jobs, pytest runs the tests one after the other.
DISTRICT_JOB_COUNT = $(shell echo $$(($$(nproc) / 5)))

.PHONY: install demo test lint lock replay-matrix

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/gridquorum demo

test: $(INSTALLED)
	$(BIN)/pytest -m "not district" --numprocesses auto --maxprocesses 24 --dist worksteal
	$(BIN)/pytest -m "district and not many_cores" --numprocesses $(DISTRICT_JOB_COUNT) --dist loadfile
	$(BIN)/pytest -m many_cores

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
