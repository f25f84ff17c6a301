# Builds soc.sv as a user would, by Verilator's own makefile, at -O2 and with no flag of Tine's.
CXX = tine-c++
OUT = .
EXTRA =

RTL := soc.sv $(addprefix ../../../examples/regression/,cpu.v multiplier.v divider.v)

$(OUT)/soc: $(RTL) $(EXTRA)
	+verilator --binary --timing -O3 --top-module soc --Mdir $(OUT)/soc-verilated -o $(abspath $@) $(abspath $^) \
	  -CFLAGS -w -MAKEFLAGS "OPT_FAST=-O2 OPT_GLOBAL=-O2 CFG_CXXFLAGS_COROUTINES=-std=gnu++20"
