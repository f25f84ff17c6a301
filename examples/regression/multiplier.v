// The low 32 bits of a product, in one cycle: radix-4 Booth recoding into a chain of carry-save adders.
module multiplier (
    input [31:0] a,
    input [31:0] b,
    output [31:0] product
);
  wire [32:0] digits = {b, 1'b0};
  reg [31:0] sum, carry, partial;
  reg [2:0] digit;

  always_comb begin
    {sum, carry} = 0;
    for (int i = 0; i < 32; i += 2) begin
      digit = digits[i+:3];  // Stands for -2 to 2.
      partial = {32{digit[1] ^ digit[0]}} & a | {32{digit == 3'b011 || digit == 3'b100}} & a << 1;
      partial = (digit[2] ? -partial : partial) << i;
      {sum, carry} = {sum ^ carry ^ partial, (sum & carry | sum & partial | carry & partial) << 1};
    end
  end

  assign product = sum + carry;
endmodule
