// Pushes and pops at random, and compares what comes out with what went in.
module tb;
  reg clk = 0, push = 0, pop = 0;
  reg [7:0] data_in;
  wire [7:0] data_out;
  wire is_empty, is_full;
  fifo queue (.*);

  integer seed, cycles;
  reg [7:0] expected[$];
  reg [7:0] oldest;

  initial begin
    if (!$value$plusargs("seed=%d", seed)) seed = 1;
    if (!$value$plusargs("cycles=%d", cycles)) cycles = 40;
    repeat (cycles) begin
      pop = !is_empty && $dist_uniform(seed, 0, 99) < 60;
      push = (!is_full || pop) && $dist_uniform(seed, 0, 99) < 40;
      data_in = $random(seed);
      if (push) expected.push_back(data_in);
      #1 clk = 1;
      #1 clk = 0;
      if (pop) begin
        oldest = expected.pop_front();
        if (data_out !== oldest) $error("pop gave 0x%h, not 0x%h", data_out, oldest);
      end
    end
    $display("TEST DONE");
    $finish;
  end
endmodule
