// A queue of four bytes. It has a planted bug: a push and a pop in one cycle while it is full lose the oldest byte.
module fifo (
    input            clk,
    input            push,
    input            pop,
    input      [7:0] data_in,
    output reg [7:0] data_out,
    output           is_empty,
    output           is_full
);
  reg [7:0] cells[0:3];
  reg [2:0] head = 0;
  reg [2:0] tail = 0;

  assign is_empty = head == tail;
  assign is_full  = (head ^ tail) == 3'b100;

  always @(posedge clk) begin
    if (push) cells[tail[1:0]] = data_in;  // The bug: this needs <=.
    if (pop) data_out <= cells[head[1:0]];
    tail <= tail + push;
    head <= head + pop;
  end
endmodule
