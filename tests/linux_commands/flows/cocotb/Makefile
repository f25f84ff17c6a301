TOPLEVEL_LANG = verilog
VERILOG_SOURCES = $(CURDIR)/acc.v
COCOTB_TOPLEVEL = acc
COCOTB_TEST_MODULES = acc_bench
export COCOTB_RANDOM_SEED = 7
include $(shell cocotb-config --makefiles)/Makefile.sim
