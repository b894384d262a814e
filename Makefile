PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
LOWEST := .venv-lowest

.PHONY: install demo test test-lower-bounds lint

install: $(INSTALLED)

$(INSTALLED): pyproject.toml constraints.txt
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: $(INSTALLED)
	$(BIN)/mirelay demo

# Tests often wait for child processes, so four workers also suit a machine with two cores.
test: $(INSTALLED)
	$(BIN)/pytest --numprocesses 4 --dist worksteal

# Installs the lowest versions that pyproject.toml allows. The first checks precede the test tools,
# whose own dependencies would hide a missing one.
test-lower-bounds:
	$(PYTHON) -m venv --clear $(LOWEST)
	$(LOWEST)/bin/python scripts/print_lower_bounds.py > $(LOWEST)/constraints.txt
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt .
	$(LOWEST)/bin/python scripts/import_all_modules.py
	$(LOWEST)/bin/mirelay demo --directory $(LOWEST)/demo --turn-count 3
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt '.[dev]'
	$(LOWEST)/bin/pytest --numprocesses 4 --dist worksteal $(TESTS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
