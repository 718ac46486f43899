PYTHON ?= python3
BIN := .venv/bin
# Unlike --constraint, the variables also pin the build backend: the first in pip before 25.3.
PIP_INSTALL := PIP_CONSTRAINT=constraints.txt PIP_BUILD_CONSTRAINT=constraints.txt \
	$(BIN)/python -m pip install --quiet --no-compile
BUILD_INPUTS := pyproject.toml constraints.txt $(wildcard setup.py) $(shell find src -name '*.c' -o -name '*.h')

CORE_COUNT := $(shell $(PYTHON) -c "import os; \
	print(len(os.sched_getaffinity(0)) if hasattr(os, 'sched_getaffinity') else os.cpu_count())")
# An end-to-end test starts about six processes, so each pytest worker gets four cores.
TEST_WORKER_COUNT ?= $(shell $(PYTHON) -c "print(min(8, max(1, $(CORE_COUNT) // 4)))")
# Chromium aborts its requests when an address of the machine changes, as other tests make it do.
BROWSER_TESTS := tests/dashboard
PYTEST := $(BIN)/pytest -ra
# The workers take one test at a time, in the order of tests/tiers.py.
ORDERED_PYTEST := $(PYTEST) --dist load --maxschedchunk 1
# Tests start thousands of Python processes, and bytecode halves the time of each start.
COMPILE_BYTECODE := $(BIN)/python -m compileall -qq -j 0

# `test,clients` adds the tests of third-party clients and of the dashboard in a browser.
# It needs Node.js and npm.
TEST_EXTRAS ?= test
TEST_STAMP := .venv/.installed-$(TEST_EXTRAS)

export PATH := $(CURDIR)/.tools/bin:$(PATH)

NODE_OPENAI_VERSION := 6.49.0
NODE_STAMP := .tools/node/.installed-$(NODE_OPENAI_VERSION)
export NODE_PATH := $(CURDIR)/.tools/node/node_modules

# LiteLLM requires tokenizers<1, so it has a virtual environment of its own.
LITELLM_VERSION := 1.116.2
LITELLM_REQUIREMENTS := tests/gateway/litellm_requirements.txt
LITELLM_STAMP := .tools/litellm/.installed

.PHONY: install demo test test-unit test-simulated test-multiprocess test-browser lint constraints

install: .venv/.installed

demo: .venv/.installed
	$(BIN)/layerpool demo

test: test-unit test-simulated test-multiprocess $(if $(findstring clients,$(TEST_EXTRAS)),test-browser)

test-unit: $(TEST_STAMP)
	$(PYTEST) --dist worksteal --numprocesses $(CORE_COUNT) -m unit $(PYTEST_ARGUMENTS)

test-simulated: $(TEST_STAMP)
	$(ORDERED_PYTEST) --numprocesses $(CORE_COUNT) -m simulated $(PYTEST_ARGUMENTS)

test-multiprocess: $(TEST_STAMP) $(if $(findstring clients,$(TEST_EXTRAS)),$(NODE_STAMP) $(LITELLM_STAMP))
	scripts/install-etcd.sh
	$(ORDERED_PYTEST) --numprocesses $(TEST_WORKER_COUNT) -m multiprocess \
		--ignore=$(BROWSER_TESTS) $(PYTEST_ARGUMENTS)

test-browser: $(TEST_STAMP)
	scripts/install-etcd.sh
	$(PYTEST) --dist worksteal --numprocesses $(TEST_WORKER_COUNT) $(BROWSER_TESTS) $(PYTEST_ARGUMENTS)

lint: $(TEST_STAMP)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Pins every dependency and the build backend. Pins are kept; delete one first to upgrade it.
constraints: $(TEST_STAMP)
	echo setuptools | $(BIN)/uv pip compile pyproject.toml - --all-extras --universal \
		--python-version 3.11 --no-annotate --no-header --quiet --output-file constraints.txt
	echo litellm==$(LITELLM_VERSION) | $(BIN)/uv pip compile - --universal \
		--python-version 3.11 --no-annotate --no-header --quiet --output-file $(LITELLM_REQUIREMENTS)

$(BIN)/python:
	@$(PYTHON) -c "import sys; sys.version_info >= (3, 11) or \
	sys.exit('layerpool needs Python 3.11 or later; select one with make PYTHON=python3.11')"
	$(PYTHON) -m venv .venv || { rm -rf .venv; exit 1; }

.venv/.installed: $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing layerpool into .venv"
	@$(PIP_INSTALL) --editable .
	@touch $@

$(TEST_STAMP): $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing layerpool and its test dependencies into .venv"
	@$(PIP_INSTALL) --editable '.[$(TEST_EXTRAS)]'
	@$(COMPILE_BYTECODE) .venv/lib src || true # a dependency may ship a file with invalid syntax
	@touch .venv/.installed $@

$(NODE_STAMP):
	@echo "Installing the openai package for Node into $(@D)"
	@mkdir -p $(@D)
	@npm install --loglevel error --no-audit --no-fund --prefix $(@D) openai@$(NODE_OPENAI_VERSION)
	@node --eval "require('openai')"
	@touch $@

$(LITELLM_STAMP): $(LITELLM_REQUIREMENTS) | $(BIN)/python
	@echo "Installing LiteLLM into $(@D)"
	@$(BIN)/python -m venv --clear $(@D)
	@$(@D)/bin/python -m pip install --quiet --no-compile --no-deps --requirement $<
	@$(COMPILE_BYTECODE) $(@D)/lib || true
	@touch $@
