PYTHON ?= python3
BIN := .venv/bin
RUNNABLE := .venv/runnable
INSTALLED := .venv/installed
# Python compiles only the modules that it imports, which are few of those installed.
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile
# Container images often set this, and then every process that a test starts compiles its imports.
unexport PYTHONDONTWRITEBYTECODE
# Unlike nproc, this honors a container's CPU quota.
CORE_COUNT = $$($(BIN)/python -c "from gammamesh.runtime.resources import count_cores; print(count_cores())")
CORES := $(BIN)/python .ci/cores
PYTEST := $(BIN)/pytest -q --dist worksteal

.PHONY: demo test test-batch test-live lint lock

demo: $(RUNNABLE)
	$(BIN)/gammamesh demo $(DEMO_OPTIONS)

# Without this precompilation, each test worker would compile the kernels that an edit has outdated.
test: $(INSTALLED)
	$(BIN)/python -m gammamesh.simulator.precompile
	$(MAKE) --no-print-directory --keep-going --jobs $$($(CORES) jobs) test-batch test-live

test-batch: $(INSTALLED)
	taskset -c $$($(CORES) batch) sh -c '$(PYTEST) -n $(CORE_COUNT) -m "not live"'

test-live: $(INSTALLED)
	taskset -c $$($(CORES) live) sh -c '$(PYTEST) -n $$(( ($(CORE_COUNT) + 2) / 3 )) -m live'; \
		status=$$?; $(CORES) release $${CHECKS_PID:-$$PPID}; exit $$status

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock:
	uv pip compile pyproject.toml --extra dev --universal --python-version 3.11 \
		--no-header --no-annotate --quiet -o requirements.lock

$(RUNNABLE): requirements.lock pyproject.toml
	@echo "Setting up .venv, once. Step 1 of 2: installing the libraries."
	$(PYTHON) -m venv .venv
	$(PIP_INSTALL) --constraint requirements.lock --editable .
	@echo "Step 2 of 2: compiling the numerical kernels."
	$(BIN)/python -m gammamesh.simulator.precompile
	touch $@

$(INSTALLED): $(RUNNABLE)
	@echo "Installing the development tools."
	$(PIP_INSTALL) --no-deps --requirement requirements.lock
	touch $@
