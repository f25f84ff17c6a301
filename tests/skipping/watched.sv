// A counter that is always busy, beside blocks that sleep for hundreds of cycles.
module block(input clk, input en, input [31:0] in, output logic [31:0] sum, output [31:0] mixed);
  logic [31:0] earlier;
  always @(posedge clk) if (en) begin sum <= sum + in; earlier <= sum; end
  assign mixed = (sum * 31 + earlier) ^ (sum >> 7) * (earlier | 3);
endmodule

module tb(input clk, input [31:0] step, input [31:0] fail_at, output logic [31:0] total);
  import "DPI-C" function void tell_bench(int count);
  logic [31:0] count, a_sum, a_mixed, b_sum, b_mixed, seen;
  block a(clk, count % 300 == 7, step, a_sum, a_mixed);
  block b(clk, count % 700 == 9, a_mixed, b_sum, b_mixed);
  always @(posedge clk) begin
    count <= count + 1;
    seen <= b_mixed * 5 + (b_sum ^ a_sum);
    total <= seen + a_mixed;
    if (count % 300 == 7) begin tell_bench(count); $display("%0d: %x", count, total); end
    if (count == fail_at) $fatal(1, "as asked");
  end
endmodule
