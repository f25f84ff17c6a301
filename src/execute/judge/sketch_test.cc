#include "execute/judge/sketch.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "execute/judge/signature.h"

namespace tine {
namespace {

// Otherwise a new error would be dropped as the repeat of an old one.
TEST(Sketch, NeverJoinsLinesThatHaveTwoSignatures) {
  constexpr std::array kPieces = {"%Error: ", "tb.sv", "tb2.sv", "tb3.sv", "a.gen", ":12",   ":13",     "(12)",
                                  "(13)",     ": ",    " got ",  " 0x1f ", " 3fa ", " add ", " 120ns ", " 7 "};
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): a failure must repeat.
  std::map<std::string, std::string> by_sketch;
  for (int round = 0; round < 20'000; ++round) {
    std::string line;
    for (int piece = 0; piece < 4; ++piece) line += kPieces.at(random() % kPieces.size());
    const std::string& first = by_sketch.try_emplace(SketchOf(line), line).first->second;
    ASSERT_EQ(SignatureOf(line), SignatureOf(first)) << line << " and " << first;
  }
}

TEST(Sketch, DropsTheNumbersOfANoisyError) {
  EXPECT_EQ(SketchOf("UVM_ERROR sb2.sv(40) @ 120ns: addr:17 data(3fa9) is 32'hdead12, not 0x1f, at 1.50"),
            "UVM_ERROR sb2.sv(40) @ #ns: addr:# data(#) is #'#, not #, at #.#");
}

}  // namespace
}  // namespace tine
