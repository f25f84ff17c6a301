# Builds soc.sv as a user would, by Verilator's own makefile. With TUNED empty, Verilator's defaults stand.
CXX = tine-c++
OUT = .
EXTRA =
FLAGS =
TUNED = yes

RTL := soc.sv $(addprefix ../../../examples/regression/,cpu.v multiplier.v divider.v)

$(OUT)/soc: $(RTL) $(EXTRA)
	+verilator --binary --timing $(if $(TUNED),-O3) --top-module soc --Mdir $(OUT)/soc-verilated -o $(abspath $@) $(abspath $^) \
	  -CFLAGS "-w $(FLAGS)" $(if $(TUNED),-MAKEFLAGS "OPT_FAST=-O2 OPT_GLOBAL=-O2 CFG_CXXFLAGS_COROUTINES=-std=gnu++20")
