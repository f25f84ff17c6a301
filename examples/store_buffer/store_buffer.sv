// Holds up to four stores until the memory is ready for them. A load must see the youngest store to its address.
module store_buffer (
    input logic clk,

    input  logic        store,
    input  logic [ 7:0] address,
    input  logic [31:0] store_data,
    output logic [31:0] load_data,
    output logic        full,

    input  logic [31:0] memory_data,  // What the memory has at `address`.
    input  logic        memory_ready,
    output logic        write,
    output logic [ 7:0] write_address,
    output logic [31:0] write_data
);
  logic [ 7:0] addresses[4];
  logic [31:0] values[4];
  logic [ 1:0] oldest = 0;
  logic [ 2:0] count = 0;

  assign full = count == 4;
  assign write = memory_ready && count != 0;
  assign write_address = addresses[oldest];
  assign write_data = values[oldest];

  always_comb begin
    load_data = memory_data;
    for (int i = 0; i < 4; i++) begin
      // The planted bug: the highest slot wins, which is not the youngest once the ring has wrapped.
      automatic logic [1:0] slot = 2'(i);  // It should be oldest + 2'(i).
      automatic logic [1:0] age = slot - oldest;
      if (3'(age) < count && addresses[slot] == address) load_data = values[slot];
    end
  end

  always_ff @(posedge clk) begin
    if (store) begin
      addresses[oldest+count[1:0]] <= address;
      values[oldest+count[1:0]] <= store_data;
    end
    oldest <= oldest + 2'(write);
    count  <= count + 3'(store) - 3'(write);
  end
endmodule
