# The front door. CMake does the building; see CMakePresets.json.

PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
JOBS ?= $(shell nproc)
SOURCES = $(shell git ls-files '*.cc' '*.h')

.PHONY: all packages test unit-test system-test format lint clean

all: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS)

packages:
	@scripts/install-packages

$(BUILD)/build.ninja: | packages
	cmake --preset $(PRESET)

test: unit-test system-test

unit-test: all
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --progress

system-test: all
	TINE_BUILD=$(abspath $(BUILD)) /usr/bin/python3 -m pytest tests -q -n $$(( ($(JOBS) + 3) / 4 ))

format:
	clang-format-19 -i $(SOURCES)

lint: all
	clang-format-19 --dry-run -Werror $(SOURCES)
	run-clang-tidy-19 -quiet -j $(JOBS) -p $(BUILD) '$(CURDIR)/src/.*\.cc'

clean:
	rm -rf build build-*
