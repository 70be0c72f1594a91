PYTHON ?= python3
BIN := .venv/bin
RUNNABLE := .venv/runnable
INSTALLED := .venv/installed
# Python compiles only the modules that it imports, which are few of those installed.
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile
# Unlike nproc, this honors a container's CPU quota.
CORE_COUNT = $$($(BIN)/python -c "from gammamesh.runtime.resources import count_cores; print(count_cores())")

.PHONY: demo test lint lock

demo: $(RUNNABLE)
	$(BIN)/gammamesh demo $(DEMO_OPTIONS)

# Live tests run in real time, so they do not share the cores with the CPU-bound tests.
test: $(INSTALLED)
	$(BIN)/pytest -q -n $(CORE_COUNT) --dist worksteal -m "not live"
	$(BIN)/pytest -q -n $$(( ($(CORE_COUNT) + 3) / 4 )) -m live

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
