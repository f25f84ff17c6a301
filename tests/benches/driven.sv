module tb(input clk, input idle, output reg [31:0] count = 0, output reg [31:0] noise = 0);
  always @(posedge clk) begin
    count <= count + 1;
    if ($test$plusargs("noisy")) noise <= $urandom;
    if (count < 100 && !idle) $display("edge %0d", count + 1);
  end
endmodule
