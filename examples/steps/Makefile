CXX = tine-c++
OUT = .

$(OUT)/steps: tb.sv core.sv
	+verilator --binary --timing --trace $^ --Mdir $(OUT)/steps.dir -o $(abspath $@) -MAKEFLAGS "CXX=$(CXX) LINK=$(CXX)"
