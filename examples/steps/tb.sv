// Runs program.hex, up to the word ffff, and logs each result to trace.log. It checks nothing itself.
module tb;
  logic clk = 0;
  logic [15:0] memory[1024];
  logic [9:0] pc = 0;
  logic [1:0] destination;
  logic [7:0] result;
  int trace;

  core dut (.instruction(memory[pc]), .*);

  initial begin
    $readmemh("program.hex", memory);
    trace = $fopen("trace.log", "w");
    while (memory[pc] != 16'hffff) begin
      #5 $fdisplay(trace, "r%0d = %h", destination, result);
      clk = 1;
      #5 clk = 0;
      pc++;
    end
    $fclose(trace);
    $finish;
  end
endmodule
