// A 32-bit CPU with four stages (fetch, decode, execute, write), a bypass, a Booth multiplier and a serial divider.
// reference.h defines what its instructions do.
module cpu (
    input clk,
    input start,       // Empties the pipeline and starts fetching at 0. Registers and memory stay.
    input plant_bug,   // The bypass misses one rare value.
    input plant_hang,  // The divider never finishes with one rare divisor.

    output reg [ 7:0] fetch_pc,
    input      [31:0] fetch_word,

    // The instruction in the write-back stage.
    output reg        w_valid,
    output reg [ 7:0] w_pc,
    output reg [31:0] w_value
);
  localparam [3:0] ADD = 0, SUB = 1, AND = 2, OR = 3, XOR = 4, SHL = 5, SHR = 6, SLT = 7, MUL = 8, DIV = 9,
                   ADDI = 10, LUI = 11, LOAD = 12, STORE = 13, BLT = 14, HALT = 15;

  reg [31:0] registers[16];
  reg [31:0] memory[4096];
  reg running;
  reg [3:0] w_rd;  // 0 if it writes no register: r0 is always zero.

  // Decode.
  reg d_valid;
  reg [7:0] d_pc;
  reg [31:0] d_word;

  function automatic [31:0] read(input [3:0] r);
    read = r == 0 ? 0 : r == w_rd ? w_value : registers[r];
  endfunction

  // Execute.
  reg x_valid;
  reg [7:0] x_pc;
  reg [31:0] x_word, x_a, x_b;

  wire [3:0] op = x_word[31:28], rd = x_word[27:24], ra = x_word[23:20], rb = x_word[19:16];
  wire [31:0] imm = {{16{x_word[15]}}, x_word[15:0]};

  wire bypass = w_rd != 0 && !(plant_bug && w_value[17:0] == 18'h1a5a5);
  wire [31:0] a = bypass && ra == w_rd ? w_value : x_a;
  wire [31:0] b = bypass && rb == w_rd ? w_value : x_b;
  wire [11:0] address = a[11:0] + imm[11:0];
  wire less = $signed(a) < $signed(b);

  wire [31:0] product;
  multiplier multiplier (.a, .b, .product);

  wire divides = x_valid && op == DIV;
  wire divided;
  wire [31:0] quotient;
  divider divider (.clk, .plant_hang, .run(divides), .dividend(a), .divisor(b), .done(divided), .quotient);

  wire stall = divides && !divided;
  wire jumps = x_valid && op == BLT && less;
  wire halts = x_valid && op == HALT;

  reg [31:0] result;
  always_comb
    case (op)
      ADD: result = a + b;
      SUB: result = a - b;
      AND: result = a & b;
      OR: result = a | b;
      XOR: result = a ^ b;
      SHL: result = a << b[4:0];
      SHR: result = a >> b[4:0];
      SLT, BLT: result = {31'b0, less};
      MUL: result = product;
      DIV: result = quotient;
      ADDI: result = a + imm;
      LUI: result = imm << 16;
      LOAD: result = memory[address];
      STORE: result = b;
      HALT: result = 0;
    endcase

  always_ff @(posedge clk) begin
    registers[w_rd] <= w_value;
    if (x_valid && op == STORE) memory[address] <= b;

    w_valid <= x_valid && !stall;
    w_rd <= x_valid && !stall && op < STORE ? rd : 0;
    {w_pc, w_value} <= {x_pc, result};

    if (stall) begin
      {x_a, x_b} <= {a, b};  // A bypassed value is there for one cycle only.
    end else begin
      x_valid <= d_valid && !jumps && !halts;
      {x_pc, x_word} <= {d_pc, d_word};
      {x_a, x_b} <= {read(d_word[23:20]), read(d_word[19:16])};

      d_valid <= running && !jumps && !halts;
      {d_pc, d_word} <= {fetch_pc, fetch_word};
      fetch_pc <= jumps ? x_pc + imm[7:0] : fetch_pc + 1;
    end

    if (halts) running <= 0;
    if (start) {running, fetch_pc, d_valid, x_valid} <= {1'b1, 8'd0, 1'b0, 1'b0};
  end
endmodule
