// Enough signals for tine-c++ to skip idle logic by default. Each lane has an enable, a pipeline and a memory.
module lane (input clk, input enable, input [31:0] data, output [31:0] out);
  /*verilator no_inline_module*/
  logic [31:0] memory[256];

  for (genvar i = 0; i < 70; i++) begin : stage
    logic [31:0] held;
    if (i == 0) begin : first
      always @(posedge clk) if (enable) held <= data + memory[data[7:0]];
    end else begin : later
      always @(posedge clk) if (enable) held <= stage[i-1].held + (held * (2 * i + 1) ^ held >> (1 + i % 13));
    end
  end

  always @(posedge clk) if (enable) memory[stage[3].held[7:0]] <= stage[40].held;
  assign out = stage[69].held ^ memory[stage[9].held[7:0]];
endmodule

module lanes (input clk, input [15:0] enables, input [31:0] data, output logic [31:0] total);
  logic [31:0] outs[16], held, poked /*verilator public_flat_rw*/;

  always @(posedge clk) if (enables != 0) held <= data;
  for (genvar i = 0; i < 16; i++) begin : each
    lane one (clk, enables[i], held + poked + i, outs[i]);
  end

  always_comb begin
    total = 0;
    foreach (outs[i]) total += outs[i];
  end
endmodule
