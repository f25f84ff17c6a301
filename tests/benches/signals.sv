// Every kind of name and variable that a debugger must find. It reads +seed= in cycle 20, fails in cycle +fail=, and
// with CHANGED has a bug in cycle +bug=.
`timescale 1ns / 1ns

package shapes;
  int total;
  typedef logic [5:0] row_t[2:4];
  typedef struct {
    int count;
    logic [6:0] tag;
  } entry_t;
endpackage

interface link;
  logic [11:4] data;
endinterface

module shifter(input clk, input [4:0] in, output logic [4:0] out);
  /*verilator no_inline_module*/
  logic [99:0] wide;
  always @(posedge clk) begin
    wide <= {wide[94:0], in};
    out <= wide[99:95] ^ in;
  end
endmodule

module core #(parameter BASE = 8) (input clk, input [31:0] noise, link bus, output [31:0] digest);
  /*verilator no_inline_module*/
  logic [31:0] regs[1:31], big[70000];
  logic [7:0] grid[7:4][0:2];
  logic [7:0] window[BASE:BASE+3];
  logic [4:1][7:0] lanes;
  logic [4:0] pc;
  logic odd__name;
  shapes::row_t row;
  wire [4:0] next_pc = pc + noise[2:0];

  always @(posedge clk) begin
    pc <= next_pc;
    if (pc != 0 && noise[9:8] == 0) regs[pc] <= regs[pc] + noise;
    grid[4+pc[1:0]][1] <= noise[15:8];
    window[BASE+pc[1:0]] <= noise[23:16];
    {odd__name, lanes} <= {lanes[4][0] ^ odd__name, lanes[3:1], noise[7:0]};
    row[2+pc[0]] <= noise[5:0];
    big[noise[3:0]] <= noise;
    bus.data <= bus.data + 1;
  end

  for (genvar i = 0; i < 2; i++) begin : lane
    logic [4:0] out;
    shifter unit(.clk, .in(pc + i), .out);
  end
  assign digest = regs[5] ^ grid[5][1] ^ window[BASE] ^ odd__name ^ row[3] ^ big[pc] ^ lane[0].out ^ lane[1].out;
endmodule

module tb(input clk, input [7:0] poked, output logic [31:0] cycle, output logic [63:0] sum);
  logic [31:0] noise = 1, seed = 0, digest;
  int fail = -1, bug = -1;
  real level;
  string phase = "boot";
  shapes::entry_t entry;
  event ticked;
  link bus();
  core cpu(.clk, .noise, .bus, .digest);
`ifdef CHANGED
  logic [63:0] added;
  always @(posedge clk) added <= added + sum;
  wire slips = cycle == bug && added != 0;
`else
  wire slips = 0;
`endif

  always @(ticked) shapes::total++;
  always @(posedge clk) begin
    ->ticked;
    cycle <= cycle + 1;
    noise <= noise * 1664525 + 1013904223 + (noise >> 17) + seed;
    sum <= sum + digest + poked + bus.data + slips;
    level <= level + 0.25;
    entry.count <= entry.count + 3;
    if (cycle == 20) begin
      if ($value$plusargs("seed=%d", seed)) phase = "test";
      if (!$value$plusargs("fail=%d", fail)) fail = -1;
      if (!$value$plusargs("bug=%d", bug)) bug = -1;
    end
    if (cycle == fail) $fatal(1, "%s: %0d %0d %f", phase, shapes::total, entry.count, level);
  end
endmodule
