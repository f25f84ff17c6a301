# Two jobs at once: a VPI module and the bench that calls it.
run: hello.vpi hello.vvp
	vvp -M. -mhello hello.vvp
hello.vpi: hello.c
	iverilog-vpi $< >/dev/null
hello.vvp:
	echo 'module t; initial begin $$hello; $$display($$random); end endmodule' | iverilog -o $@ /dev/stdin
