// A processor with four registers. An instruction is an operation, a destination, a source and an immediate.
module core (
    input logic clk,
    input logic [15:0] instruction,
    output logic [1:0] destination,
    output logic [7:0] result
);
  logic [7:0] registers[4] = '{0, 0, 0, 0};
  logic [7:0] a, b;

  assign destination = instruction[11:10];
  assign a = registers[destination];
  assign b = registers[instruction[9:8]];

  always_comb
    case (instruction[15:12])
      0: result = instruction[7:0];
      1: result = a + b;
      2: result = a - b;
      3: result = a ^ b;
      // The planted bug: a shift by 7 loses the sign.
      default: result = b[2:0] == 7 ? a >> 7 : $unsigned($signed(a) >>> b[2:0]);
    endcase

  always_ff @(posedge clk) registers[destination] <= result;
endmodule
