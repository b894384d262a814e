PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
LOWEST := .venv-lowest
PIP_INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check
# On Linux, PyPI's torch is the CUDA build. `make install CUDA=1` selects it without an NVIDIA GPU.
CUDA ?= $(shell nvidia-smi --list-gpus >/dev/null 2>&1 && echo 1 || echo 0)
CPU_TORCH := $(shell grep '^torch==' constraints.txt)+cpu
CPU_TORCH_INDEX ?= https://download.pytorch.org/whl/cpu

.PHONY: install demo test test-slow test-benchmarks test-timm test-lower-bounds lint

install: $(INSTALLED)

# pip compiles no editable package. With PYTHONDONTWRITEBYTECODE, as in many containers, every
# process would compile its modules again.
$(INSTALLED): pyproject.toml constraints.txt
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
ifeq ($(shell uname -s) $(CUDA),Linux 0)
	$(PIP_INSTALL) --no-deps $(CPU_TORCH) 2>/dev/null || \
		$(PIP_INSTALL) --no-deps --index-url $(CPU_TORCH_INDEX) $(CPU_TORCH)
endif
	$(PIP_INSTALL) --constraint constraints.txt --editable '.[dev]'
	$(BIN)/python -m compileall -q src tests
	touch $@

demo: $(INSTALLED)
	$(BIN)/mirelay demo

# Tests often wait for child processes, so four workers also suit a machine with two cores.
WORKER_COUNT ?= 4
test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist worksteal --ignore tests/smoke -m 'not slow'

# Training runs, and long tests with several processes.
test-slow: $(INSTALLED)
	$(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist worksteal --ignore tests/smoke -m slow

# A small version of every scenario and documented benchmark. Each worker needs about two cores.
test-benchmarks: $(INSTALLED)
	$(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist worksteal tests/smoke

# Uses PyPI's builds of torch and torchvision, which match each other. On Linux they take 6 GB.
test-timm:
	$(PYTHON) -m venv .venv-timm
	.venv-timm/bin/pip install --quiet --editable '.[dev,timm]'
	.venv-timm/bin/pytest tests/tasks/test_backbones.py tests/tasks/test_distilled_backbones.py \
		tests/tasks/test_derived_tensors.py

# Installs the lowest versions that pyproject.toml allows. The first checks precede the test tools,
# whose own dependencies would hide a missing one.
test-lower-bounds:
	$(PYTHON) -m venv --clear $(LOWEST)
	$(LOWEST)/bin/python scripts/print_lower_bounds.py > $(LOWEST)/constraints.txt
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt .
	$(LOWEST)/bin/mirelay demo --directory $(LOWEST)/demo --turn-count 3
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt '.[s3]'
	$(LOWEST)/bin/python scripts/import_all_modules.py
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt '.[dev]'
	$(LOWEST)/bin/pytest --numprocesses 4 --dist worksteal $(TESTS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
