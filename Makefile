PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed

.PHONY: demo test lint lock

demo: $(INSTALLED)
	$(BIN)/gammamesh demo $(DEMO_OPTIONS)

# Live tests run in real time, so they do not share the cores with the CPU-bound tests.
test: $(INSTALLED)
	$(BIN)/pytest -q -n auto -m "not live"
	$(BIN)/pytest -q -n $$(( ($$(getconf _NPROCESSORS_ONLN) + 3) / 4 )) -m live

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock:
	uv pip compile pyproject.toml --extra dev --universal --python-version 3.11 \
		--no-header --no-annotate --quiet -o requirements.lock

$(INSTALLED): requirements.lock pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet -r requirements.lock
	$(BIN)/pip install --quiet --no-deps -e .
	$(BIN)/python -c "from gammamesh.region.warmup import compile_kernels; compile_kernels()"
	touch $@
