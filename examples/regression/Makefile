CXX = tine-c++
OUT = .

# The generated model is the hot code, and only(...) drops all that it writes, so it needs no marks.
MODEL_FLAGS = -fno-tine-marks
MODEL = $(OUT)/verilated
VERILATOR_ROOT := $(shell verilator --getenv VERILATOR_ROOT)

$(OUT)/regression: regression.cc $(wildcard *.h) ../flags.h $(MODEL)/libmodel.a
	$(CXX) $(CXXFLAGS) -O2 -g -Wall -isystem $(MODEL) -isystem $(VERILATOR_ROOT)/include \
	  $< $(MODEL)/libmodel.a -pthread -latomic -o $@

# Verilator's own makefile builds the model and its runtime, unmodified.
$(MODEL)/libmodel.a: cpu.v multiplier.v divider.v
	verilator --cc -O3 -Wall --Mdir $(MODEL) $^
	$(MAKE) -C $(MODEL) -f Vcpu.mk CXX="$(CXX)" OPT="-O2 -g" OPT_FAST="$(MODEL_FLAGS)" OPT_GLOBAL= \
	  Vcpu__ALL.o verilated.o verilated_threads.o
	$(AR) rcs $@ $(MODEL)/*.o
