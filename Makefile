# The front door. CMake does the building; see CMakePresets.json.

PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
JOBS ?= $(shell nproc)
PREFIX ?= /usr/local
SOURCES = $(shell git ls-files '*.cc' '*.h')

.PHONY: all product install deb bundle packages bench-packages test-packages bench-commands bench-growth bench-history bench-interfaces bench-peers bench-shapes peer-programs plots examples demo promises sweep planted-bugs plain-examples bench-overhead bench-rtl night plain-traces whole-night plain-soc test cluster-test chosen-tests quick-test touched-test unit-test system-test fuzz format lint clean

all: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS)

# Only what is installed, without the tests.
product: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS) --target product

# make install PREFIX=~/.local. It also obeys DESTDIR.
install: product
	cmake --install $(BUILD) --prefix $(abspath $(PREFIX:~%=$(HOME)%))

deb: product
	cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)

# One archive, whose folder works on other distributions too. See docs/installing.md.
bundle: product
	packaging/make-bundle $(BUILD)

packages:
	@scripts/install-packages

bench-packages test-packages:
	@scripts/install-packages $@.txt

$(BUILD)/build.ninja: | packages
	cmake --preset $(PRESET)

EXAMPLES := store_buffer steps hello race regression fault_campaign
PLAIN_CXX := clang++-19 -std=gnu++20 -march=x86-64-v3 -ffp-contract=off -static -fno-pic

# Their own makefiles do not know that the compiler may change, so start afresh when it has.
examples: product
	@stale=$$(find $(BUILD)/lib/tine $(BUILD)/include $(BUILD)/bin/tine-c++ -newer $(BUILD)/examples -type f 2>&1); \
	  [ -z "$$stale" ] || { rm -rf $(BUILD)/examples; mkdir $(BUILD)/examples; }
	@$(MAKE) -s -j $(JOBS) $(EXAMPLES:%=example-%)

example-%:
	@$(MAKE) -C examples/$* OUT=$(abspath $(BUILD))/examples CXX=$(abspath $(BUILD))/bin/tine-c++

# The same code on Unix fork(), built by plain clang with tine-c++'s code generation flags.
plain-examples: | packages
	@$(MAKE) -s -j $(JOBS) plain-example-regression plain-example-fault_campaign

plain-example-%:
	@mkdir -p $(BUILD)/plain
	@$(MAKE) -C examples/$* OUT=$(abspath $(BUILD))/plain CXX="$(PLAIN_CXX)" MODEL_FLAGS= CXXFLAGS=-I$(CURDIR)/bench/plain

demo: examples
	TINE_BUILD=$(BUILD) scripts/demo

# make promises ARGS="--seed 2 --faults 50"; see docs/testing.md.
promises: examples
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 -m promises $(ARGS)

# make sweep JOBS=6 ARGS="schedulers 5000"
sweep: all
	TINE_BUILD=$(BUILD) JOBS=$(JOBS) scripts/sweep $(ARGS)

# make planted-bugs ARGS="--only skip_a_sync"
planted-bugs: | packages
	/usr/bin/python3 tests/planted/plant.py --jobs $(JOBS) $(ARGS)

# make bench-commands ARGS="../earlier/build/lib/tine/kernel build/lib/tine/kernel"
bench-commands: all
	TINE_BUILD=$(abspath $(BUILD)) /usr/bin/python3 bench/commands.py $(ARGS)

bench-overhead: examples plain-examples
	/usr/bin/python3 bench/overhead.py --build $(BUILD) --plain-cxx "$(PLAIN_CXX)"

# make bench-rtl ARGS="--in-turn --against ../earlier/build"
bench-rtl: product
	/usr/bin/python3 bench/rtl.py --build $(BUILD) --jobs $(JOBS) $(ARGS)

# make bench-merge-storm ARGS="--scale 0.1", and likewise for each script in bench/scale.
bench-%: all
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/scale/$(subst -,_,$*).py $(ARGS)

# What a lost or paused node costs.
bench-half-working bench-losses bench-repair bench-waits: bench-%: all
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/stall/$(subst -,_,$*).py $(ARGS)

bench-long-tasks: $(BUILD)/plain/long_tasks
$(BUILD)/plain/long_tasks: bench/scale/long_tasks.cc | packages
	mkdir -p $(@D) && $(PLAIN_CXX) -O2 -DYARDSTICK $< -o $@

# make bench-shapes ARGS="transpose depths --nodes 4"
bench-shapes: product
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/shapes/shapes.py $(ARGS)

# make bench-memories ARGS="filled:4000 scattered --ways list,branch"
bench-memories: product
	/usr/bin/python3 bench/memory/memories.py --tine $(BUILD)/bin/tine $(ARGS)

# make bench-history ARGS="--nights 365 --tests 1000"
bench-history: product
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/job_history.py $(ARGS)

# make bench-interfaces ARGS="tests waivers --nodes 0"
bench-interfaces: product
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/interfaces/interfaces.py $(ARGS)

# make bench-growth ARGS="--scale 0.1"
bench-growth: examples
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/growth/growth.py $(ARGS)

# make bench-standing ARGS="--nodes 16 --jobs 900 --people 200 --simulated"
bench-standing: all
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/growth/standing.py $(ARGS)

# make bench-peers ARGS="--scale 0.5"
bench-peers: examples peer-programs
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/peers/peers.py $(ARGS)

peer-programs: | packages bench-packages
	@$(MAKE) -s -j $(JOBS) -C bench/peers OUT=$(abspath $(BUILD))/peers PLAIN_CXX="$(PLAIN_CXX)"

# Draws docs/plots/*.svg from the measurements beside them.
plots: | bench-packages
	/usr/bin/python3 bench/plots.py $(ARGS)

# make night ARGS="--scale 0.25 --faults"
night: examples plain-examples plain-traces
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/night/night.py $(ARGS)

plain-traces: plain-examples
	$(PLAIN_CXX) -O2 -Ibench/plain bench/night/traces.cc -o $(BUILD)/plain/traces

# make whole-night ARGS="--scale 0.25 --native clang --no-skip"
whole-night: examples plain-soc
	$(PLAIN_CXX) -O2 -pthread -Ibench/shapes/threads bench/shapes/shapes.cc -o $(BUILD)/plain/shapes
	TINE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests /usr/bin/python3 bench/night/whole_night.py $(ARGS)

plain-soc: plain-traces | bench-packages
	@$(MAKE) -s -j $(JOBS) -C bench/night/real OUT=$(abspath $(BUILD))/plain CXX="$(PLAIN_CXX)" LINK='$$(CXX)' EXTRA=plain_branch.cc

# Workers beyond the steady ones start a test only while a core is idle. See journal/test-time.md.
PYTEST = TINE_BUILD=$(abspath $(BUILD)) /usr/bin/python3 -m pytest -q -n $$(( $(JOBS) < 32 ? $(JOBS) * 3 / 2 : 48 )) \
  --steady-workers $$(( $(JOBS) < 32 ? ($(JOBS) + 1) / 2 : 16 ))

# `cluster-test` has the tests that start or simulate a cluster, and `test` all the others. Named together, they share
# one queue, so that neither leaves cores idle while its last tests end.
test cluster-test: chosen-tests
	@:

CHOICE_test := -m "not cluster"
CHOICE_cluster-test := -m cluster
chosen-tests: all examples plain-examples | test-packages
	$(PYTEST) tests -o python_files="test_*.py unit_tests.py" $(CHOICE_$(filter test cluster-test,$(MAKECMDGOALS)))

# A sample of each kind of promise, for about two minutes on 32 cores.
QUICK := structure releases unit_tests.py isolation/test_security.py progress/test_jobs_in_flight.py \
  $(patsubst %,commands/test_%.py,aborted_runs causes cli failure_reports morning_report user_files) \
  $(patsubst %,semantics/test_%.py,closures examples files_and_folders frees hashes_and_logs no_call_pretends) \
  $(patsubst %,debugging/test_%.py,debug replay) $(patsubst %,durability/test_%.py,bin fetching life_of_a_run)
quick-test: all examples plain-examples | test-packages
	$(PYTEST) $(QUICK:%=tests/%) -k "not (test_ctest and (node_ or etcd_ or schedule or client or workspace))"

# make touched-test SINCE=main: those that the changes since that commit touch. By default, the uncommitted changes.
touched-test: all examples plain-examples | test-packages
	scripts/touched-tests $(SINCE) | xargs -d '\n' env $(PYTEST)

unit-test: all
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --progress

system-test: all examples plain-examples | test-packages
	$(PYTEST) tests

# make fuzz FUZZ_SECONDS=600 FUZZERS="scheduler vault". What they learn and find is kept in build-asan/fuzz/.
FUZZERS ?= $(shell grep -oP '^tine_fuzzer.\K\w+' fuzz/CMakeLists.txt)
FUZZ_SECONDS ?= 60
fuzz: | packages
	cmake --preset asan && cmake --build build-asan -j $(JOBS) --target fuzzers
	@$(MAKE) -k -j $(JOBS) $(FUZZERS:%=fuzz-%)

fuzz-%:
	@cd build-asan/fuzz && mkdir -p $*-corpus && ./fuzz_$* $*-corpus -artifact_prefix=$*- -max_total_time=$(FUZZ_SECONDS) \
	  -timeout=20 -malloc_limit_mb=512 -len_control=0 -max_len=1024 2> $*.log; \
	  status=$$?; echo "$*: $$(tail -n 1 $*.log)"; exit $$status

format:
	@clang-format-19 -i $(SOURCES)

lint: all | test-packages
	TINE_BUILD=$(BUILD) JOBS=$(JOBS) scripts/lint

clean:
	rm -rf build build-*
