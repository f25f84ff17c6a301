// An ordinary bench, which knows nothing of Tine. It checks each load against a plain array.
//   +reverse         reverses the first 16 words of memory.hex, and writes them to result.hex
//   +cycles=N        otherwise: N random loads and stores,
//   +addresses=N     to this many addresses
module tb;
  logic clk = 0, store = 0, memory_ready = 0, full, write;
  logic [7:0] address = 0, write_address;
  logic [31:0] store_data = 0, load_data, write_data;
  logic [31:0] memory[256], expected[256];

  store_buffer dut (.memory_data(memory[address]), .*);

  always #5 clk = !clk;
  always @(posedge clk) begin
    if (write) memory[write_address] <= write_data;
    memory_ready <= $urandom_range(2) == 0;
  end

  task automatic do_store(logic [7:0] to, logic [31:0] value);
    while (full) @(negedge clk);
    {store, address, store_data} = {1'b1, to, value};
    expected[to] = value;
    @(negedge clk) store = 0;
  endtask

  task automatic do_load(logic [7:0] from, output logic [31:0] value);
    address = from;
    @(negedge clk) value = load_data;
    if (value != expected[from]) $fatal(1, "load from 0x%h gave 0x%h, not 0x%h", from, value, expected[from]);
  endtask

  task automatic reverse();
    logic [31:0] low, high;
    int result;
    result = $fopen("result.hex", "w");
    for (logic [7:0] i = 0; i < 8; i++) begin
      do_load(i, low);
      do_load(15 - i, high);
      do_store(i, high);
      do_store(15 - i, low);
    end
    for (logic [7:0] i = 0; i < 16; i++) begin
      do_load(i, low);
      $fdisplay(result, "%h", low);
    end
    $fclose(result);
  endtask

  task automatic random_traffic();
    int cycles = 1000, addresses = 256;
    logic [31:0] unused;
    void'($value$plusargs("cycles=%d", cycles));
    void'($value$plusargs("addresses=%d", addresses));
    repeat (cycles) begin
      automatic logic [7:0] at = 8'($urandom_range(addresses - 1));
      if ($urandom_range(1) == 0) do_store(at, $urandom);
      else do_load(at, unused);
    end
  endtask

  initial begin
    $readmemh("memory.hex", memory, 0, 15);
    expected = memory;
    @(negedge clk);
    if ($test$plusargs("reverse")) reverse();
    else random_traffic();
    $display("TEST PASSED");
    $finish;
  end
endmodule
