CXX = tine-c++
OUT = .

$(OUT)/store_buffer: tb.sv store_buffer.sv
	+verilator --binary --timing $^ --Mdir $(OUT)/store_buffer.dir -o $(abspath $@) -MAKEFLAGS "CXX=$(CXX) LINK=$(CXX)"
