// It reads `early` arguments and files at time 0, calls tine_branch() at 50, and reads `late` ones at 100.
module tb;
  import "DPI-C" function void tine_branch();
  reg clk = 0;
  reg [7:0] early_word[1], late_word[1];
  integer log, early = 0, late = 0, absent;
  always #5 clk = ~clk;
  always @(posedge clk) $fdisplay(log, "edge at %0d", $time);
  initial begin
    log = $fopen("sim.log", "w");
    $dumpfile("dump.vcd");
    $dumpvars;
    if ($value$plusargs("early=%d", early) == 0) early = -1;
    if ($test$plusargs("verbose")) $display("verbose");
    if ($test$plusargs("draw_early")) $display("drew %h", $urandom);
    $readmemh("early.hex", early_word);
    absent = $fopen("optional.hex", "r");
    $display("early %0d %h %0d", early, early_word[0], absent);
    #50 if (!$test$plusargs("no_call")) tine_branch();
    #50 if ($value$plusargs("late=%d", late) == 0) late = -1;
    $readmemh("late.hex", late_word);
    $display("late %0d %h", late, late_word[0]);
    if ($test$plusargs("draw_late")) $display("drew %h", $urandom);
    #100 if (!$test$plusargs("hang")) $finish;
  end
endmodule
