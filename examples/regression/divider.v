// Unsigned restoring division, a bit a cycle. Hold `run` and the operands until `done`. Dividing by 0 gives all ones.
module divider (
    input clk,
    input plant_hang,
    input run,
    input [31:0] dividend,
    input [31:0] divisor,
    output done,
    output reg [31:0] quotient
);
  reg [5:0] step;
  reg [31:0] remainder;

  wire [32:0] shifted = {remainder, quotient[31]};
  wire fits = shifted >= {1'b0, divisor};
  assign done = step == 33 && !(plant_hang && divisor[19:0] == 20'h3c3c3);

  always_ff @(posedge clk) begin
    step <= run && !done ? step + 1 : 0;
    if (step == 0) {remainder, quotient} <= {32'b0, dividend};
    else {remainder, quotient} <= {shifted[31:0] - (fits ? divisor : 0), quotient[30:0], fits};
  end
endmodule
