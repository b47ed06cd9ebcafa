PYTHON ?= python3
UV ?= uv
BIN := .venv/bin
INSTALLED := .venv/.installed
# pytest exits with 5 when a marker selects no test.
ALLOW_NO_TESTS := || [ $$? -eq 5 ]

.PHONY: install demo test lint lock

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/gridquorum demo

test: $(INSTALLED)
	$(BIN)/pytest -m "not district" --numprocesses auto --maxprocesses 8 --dist worksteal
	$(BIN)/pytest -m district $(ALLOW_NO_TESTS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Run after changing the dependencies in pyproject.toml. Existing pins stay as they are.
lock:
	$(UV) pip compile pyproject.toml --extra dev --universal --python-version 3.11 \
		--no-header --no-annotate --quiet --output-file requirements.lock

$(INSTALLED): requirements.lock pyproject.toml
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11+ is required; set PYTHON")'
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --no-compile --requirement requirements.lock
	$(BIN)/python -m pip install --quiet --no-deps --no-build-isolation --editable .
	touch $@
