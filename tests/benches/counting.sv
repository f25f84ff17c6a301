// It has the errors that its plusargs ask for. $stop prints no "%Error" under +verilator+error+limit.
module tb(input clk);
  int edges = 0;
  always @(posedge clk) begin
    edges <= edges + 1;
    if (edges == 0 && $test$plusargs("stop_in_boot")) $stop;
    if (edges == 5 && $test$plusargs("stop_later")) $stop;
    if (edges == 5 && $test$plusargs("error")) begin
      $timeformat(-9, 0, " nsec", 0);
      $write("booting");
      $error("wrong sum");
    end
    if (edges == 6) $display("six at %0d", $time);
  end
endmodule
