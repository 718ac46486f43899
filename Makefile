PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/python -m pip install --quiet --no-compile --constraint constraints.txt
BUILD_INPUTS := pyproject.toml constraints.txt $(wildcard setup.py) $(shell find src -name '*.c' -o -name '*.h')

# An end-to-end test starts about six processes, so each pytest worker gets four cores.
TEST_WORKER_COUNT ?= $(shell $(PYTHON) -c "import os; \
	core_count = len(os.sched_getaffinity(0)) if hasattr(os, 'sched_getaffinity') else os.cpu_count(); \
	print(min(8, max(1, core_count // 4)))")

export PATH := $(PATH):$(CURDIR)/.tools/bin

.PHONY: install demo test lint constraints

install: .venv/.installed

demo: .venv/.installed
	$(BIN)/layerpool demo

test: .venv/.installed-test
	scripts/install-etcd.sh
	$(BIN)/pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal -ra $(PYTEST_ARGUMENTS)

lint: .venv/.installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Pins every dependency. Existing pins are kept; delete a line first to upgrade that package.
constraints: .venv/.installed-test
	$(BIN)/uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 \
		--no-annotate --no-header --quiet --output-file constraints.txt

$(BIN)/python:
	@$(PYTHON) -c "import sys; sys.version_info >= (3, 11) or \
	sys.exit('layerpool needs Python 3.11 or later; select one with make PYTHON=python3.11')"
	$(PYTHON) -m venv .venv || { rm -rf .venv; exit 1; }

.venv/.installed: $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing layerpool into .venv"
	@$(PIP_INSTALL) --editable .
	@touch $@

.venv/.installed-test: $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing layerpool and its test dependencies into .venv"
	@$(PIP_INSTALL) --editable '.[test]'
	@touch .venv/.installed $@
