// The real night's bench: a chip of sixteen CPUs, which run random instructions and share a large memory.
//
//   +megabytes=N +boot=CYCLES   The boot fills the memory, and runs the same instructions in every test.
//   +seed=N +cycles=N           The test. These are read only after the boot, so tests may branch there.
//
// It writes sim.log as it goes, and at the end checks the memory against a running sum.
module soc;
  import "DPI-C" function void tine_branch();

  localparam int CORES = 16, WORDS_PER_LINE = 8, HOT_LINES = 4096, CYCLES_PER_RECORD = 512;

  function automatic bit [63:0] next_random(input bit [63:0] x);
    x ^= x << 13;
    x ^= x >> 7;
    return x ^ (x << 17);
  endfunction

  bit clk = 0, start = 1;
  always #1 clk = !clk;

  bit [63:0] seed = 1;
  bit [31:0] results[CORES];
  for (genvar core = 0; core < CORES; ++core) begin : cores
    bit [63:0] random;
    wire [7:0] fetch_pc, w_pc;
    wire w_valid;
    wire [31:0] w_value;
    wire [31:0] fetch_word = &random[31:28] ? {4'd10, random[27:0]} : random[31:0];  // ADDI in place of HALT.
    cpu cpu (.plant_bug(1'b0), .plant_hang(1'b0), .*);
    always @(posedge clk) begin
      random <= start ? seed * (2 * core + 1) : next_random(random);
      if (w_valid) results[core] <= {results[core][30:0], results[core][31]} + w_value + {16'b0, fetch_pc, w_pc};
    end
  end

  bit [63:0] memory[];
  bit [63:0] cycle = 0, sum = 0, traffic = 1;
  int lines, log;

  // Each cycle one core stores a line. One store in eight may be anywhere; the others are in a small hot part.
  always @(posedge clk) begin
    automatic bit [31:0] result = results[cycle[3:0]];
    automatic int line = int'(traffic[40:10]) % (traffic[2:0] == 0 ? lines : HOT_LINES);
    for (int word = line * WORDS_PER_LINE; word < (line + 1) * WORDS_PER_LINE; ++word) begin
      sum -= memory[word];
      memory[word] = next_random(memory[word]) + 64'(result);
      sum += memory[word];
    end
    if (cycle % 64'(CYCLES_PER_RECORD) == 0) $fdisplay(log, "%0d: line %h <- %h, sum %h", cycle, line, result, sum);
    traffic = next_random(traffic) + 64'(result);
    cycle <= cycle + 1;
  end

  function automatic bit [63:0] argument(input string name);
    if ($value$plusargs({name, "=%d"}, argument) == 0) $fatal(1, "+%s is missing", name);
  endfunction

  task automatic run(input bit [63:0] cycles);
    start = 1;
    #2 start = 0;
    #(2 * cycles);
  endtask

  initial begin
    log = $fopen("sim.log", "w");
    lines = int'(argument("megabytes")) * 1_000_000 / (8 * WORDS_PER_LINE);
    memory = new[lines * WORDS_PER_LINE];
    foreach (memory[word]) begin
      traffic = next_random(traffic);
      memory[word] = traffic;
      sum += traffic;
    end
    run(argument("boot"));
    $display("booted after %0d cycles", cycle);

    tine_branch();
    seed = argument("seed");
    run(argument("cycles"));
    $display("%0d cycles, sum %h", cycle, sum);
    foreach (memory[word]) sum -= memory[word];
    if (sum != 0) $fatal(1, "the memory does not add up");
    $display("TEST PASSED");
    $fclose(log);
    $finish;
  end
endmodule
