#include "execute/judge/signature.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace tine {
namespace {

std::size_t CountGroups(const std::vector<std::string>& errors) {
  Signatures signatures;
  for (const std::string& error : errors) signatures.Add(error);
  std::set<std::string> groups;
  for (const std::string& error : errors) groups.insert(signatures.Of(error));
  return groups.size();
}

TEST(Signature, KeepsWordsInQuotes) {
  for (const char* error : {"check 'overflow' failed", "check 'deadlock' failed", "'bad'", "'sbox' and 'head' differ",
                            "'hex dump' failed", "'hazard'", "in 'dx'", "it'd hang"}) {
    EXPECT_EQ(SignatureOf(error), error);
  }
}

TEST(Signature, HidesVerilogsConstants) {
  EXPECT_EQ(SignatureOf("'hab, not 'hFF or 4'b10xz, 'sd12, '{p:'hfe, q:'{'o17}}"), "#, not # or #, #, '{p:#, q:'{#}}");
}

TEST(Signature, TellsASourceLineFromACall) {
  EXPECT_EQ(SignatureOf("alu2.sv:29: mem.read(4096) at cpu.pc:80ab"), "alu2.sv:29: mem.read(#) at cpu.pc:#");
  EXPECT_EQ(SignatureOf("%Error: rtl/top.gen:7: cpu.state(7)"), "%Error: top.gen:7: cpu.state(#)");
  EXPECT_EQ(SignatureOf("UVM_ERROR sb.pkg(41) @ 5: x"), "UVM_ERROR sb.pkg(41) @#: x");
}

TEST(Signature, IsTheSameInEveryCheckout) {
  for (const char* form :
       {"UVM_ERROR {}/tb.sv(3) @ 40: lost", "%Error: {}/rtl/a.v:7: Verilog $stop", "no \"{}/rom.hex\""}) {
    const auto in = [&](const char* folder) { return fmt::format(fmt::runtime(form), folder); };
    EXPECT_EQ(CountGroups({in("/ci/nightly"), in("/home/ada/merge-request")}), 1) << form;
  }
  EXPECT_EQ(CountGroups({"/tb/left/valid is stuck", "/tb/right/valid is stuck"}), 2);
}

TEST(Signature, KeepsTheErrorOfATimeout) {
  EXPECT_EQ(SignatureOf("timeout: 1 s, at tick 5, at simulated time 70, for %Error: late"),
            "timeout: # s, at tick #, for %Error: late");
}

TEST(Signature, OneErrorIsOneGroupWhateverItsValues) {
  for (const char* form : {"lane {:02x} is not {:02X}", "tag={:x} ({:3x})", "mem[{:03x}] != 'h{:x}"}) {
    std::vector<std::string> errors;
    for (unsigned i = 0; i < 4096; ++i) errors.push_back(fmt::format(fmt::runtime(form), i, 4095 - i));
    EXPECT_EQ(CountGroups(errors), 1) << form;
  }
  EXPECT_EQ(CountGroups({"got ab, expected ff", "got cd, expected ee"}), 1);
}

TEST(Signature, AWordIsNoNumberJustBecauseItCouldBe) {
  EXPECT_EQ(CountGroups({"op=add is wrong at 5", "op=dec is wrong at 6"}), 2);
  EXPECT_EQ(CountGroups({"top.fe stalled", "top.be stalled"}), 2);
  EXPECT_EQ(CountGroups({"channel A timed out", "channel D timed out"}), 2);
}

}  // namespace
}  // namespace tine
