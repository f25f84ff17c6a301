#include "execute/judge/simulator_error.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using abi::Stream;

std::string FirstErrorIn(std::string_view text, std::size_t piece_bytes) {
  SimulatorErrorFinder finder;
  for (std::size_t at = 0; at < text.size(); at += piece_bytes)
    finder.Add(Stream::kStdout, text.substr(at, piece_bytes));
  return std::move(finder).Finish();
}

TEST(SimulatorError, IsFoundHoweverTheTextIsCut) {
  const std::map<std::string, std::string> errors = {
      {"boot\n%Error: a.sv:3: Verilog $stop\n%Error: later\n", "%Error: a.sv:3: Verilog $stop"},
      {"[302] %Fatal: fifo.sv:9: overflow\n", "%Fatal: fifo.sv:9: overflow"},
      {"[       1.5 ns] %Error-BLKLOOP: x\r\n", "%Error-BLKLOOP: x"},
      {"UVM_ERROR sb.sv(12) @ 100: env [SB] 3 != 4\n", "UVM_ERROR sb.sv(12) @ 100: env [SB] 3 != 4"},
      {"UVM_ERROR :    1\nUVM_FATAL @ 0: reporter [NOCOMP] none", "UVM_FATAL @ 0: reporter [NOCOMP] none"},
      {"\nError: (E109) complete binding failed\nIn file: x\n", "Error: (E109) complete binding failed"},
      {"20 ns: Error: /tb/check: wrong\n", "Error: /tb/check: wrong"},
      {"UVM_ERROR :    0\nUVM_FATAL :    0\nNumber of demoted UVM_ERROR reports : 0\n", ""},
      {"step 3 %Error: a.sv:4: wrong\r\n", "%Error: a.sv:4: wrong"},
      {"20 ns: Fatal: /tb/check: wrong\n", "Fatal: /tb/check: wrong"},
      {"expecting no %Error here\nNo Error: fine\n3 Error: count\nErrors: 0\n", ""},
      {std::string(100'000, 'x') + "%Error: far in\n", ""},
  };
  for (const auto& [text, error] : errors) {
    for (const std::size_t piece_bytes : {1, 7, 1 << 20}) EXPECT_EQ(FirstErrorIn(text, piece_bytes), error);
  }
}

TEST(SimulatorError, MayBeInterruptedByTheOtherStream) {
  SimulatorErrorFinder finder;
  finder.Add(Stream::kStdout, "%Error: one ");
  finder.Add(Stream::kStderr, "note\n");
  finder.Add(Stream::kStdout, "line\n");
  EXPECT_EQ(std::move(finder).Finish(), "%Error: one line");
}

TEST(SimulatorError, IsInTheFirstLineOfAnyReason) {
  EXPECT_EQ(WithSimulatorError("abort\nmore", "%Error: x"), "abort, for %Error: x\nmore");
  const std::string wordy(400, 'w');
  EXPECT_EQ(WithSimulatorError(wordy, "%Error: x"), "%Error: x\n" + wordy);
  EXPECT_EQ(WithSimulatorError("threw %Error: x", "%Error: x"), "threw %Error: x");
}

}  // namespace
}  // namespace tine
