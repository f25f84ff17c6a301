#include "execute/judge/line_search.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace tine {
namespace {

LineSearch::Firsts Search(std::string_view text, std::size_t piece_bytes, const std::string& pass,
                          const std::string& fail) {
  LineSearch search(pass, fail);
  search.BeginFile("sim.log");
  for (std::size_t at = 0; at < text.size(); at += piece_bytes) search.Add(text.substr(at, piece_bytes));
  search.EndFile();
  return search.firsts();
}

std::string Show(const std::optional<LineSearch::Line>& line) {
  return line ? line->file + ":" + std::to_string(line->number) + ": " + line->text : "none";
}

TEST(LineSearch, FindsTheSameHoweverTheTextIsCut) {
  const std::string text = "not DONE\n\nDONE\r\nbad 1\nbad 2\n[5] %Error: last";
  for (std::size_t piece_bytes = 1; piece_bytes <= text.size(); ++piece_bytes) {
    const LineSearch::Firsts found = Search(text, piece_bytes, "^DONE$", R"(bad \d)");
    EXPECT_TRUE(found.has_pass);
    EXPECT_EQ(Show(found.fail), "sim.log:4: bad 1");
    EXPECT_EQ(Show(found.simulator_error), "sim.log:6: %Error: last");
  }
}

TEST(LineSearch, AnchorsAreALinesEvenAmongManyLines) {
  std::string many;
  while (many.size() < 100'000) many += "not DONE yet\n";
  for (const char* pattern : {"^DONE$", R"(\ADONE\z)", "(?-m)^DONE$", "(?i-m:^done)", R"(^\bDONE\b)"}) {
    EXPECT_FALSE(Search(many, many.size(), pattern, "bad").has_pass) << pattern;
    for (const char* line : {"DONE\n", "DONE\r\n"}) {
      const std::string text = std::string(many).append(line).append(many);
      EXPECT_TRUE(Search(text, text.size(), pattern, "bad").has_pass) << pattern;
    }
  }
}

TEST(LineSearch, ColoursAndStrayBytesHideNoMatchEvenAmongManyLines) {
  const std::string many(100'000, '\n');
  const std::string text = many + "\x1b[32mDONE é\x1b[0m\nuart \xff\xc3 wrong\n" + many;
  const LineSearch::Firsts found = Search(text, text.size(), "^DONE .$", "uart.*wrong");
  EXPECT_TRUE(found.has_pass);
  EXPECT_EQ(Show(found.fail), "sim.log:100002: uart \uFFFD\uFFFD wrong");
}

TEST(LineSearch, NoMatchSpansTwoLinesOrTwoFiles) {
  LineSearch search(R"(a\s*b)", std::nullopt);
  for (const char* text : {"a\nb\na", "b"}) {
    search.BeginFile(text);
    search.Add(text);
    search.EndFile();
  }
  EXPECT_FALSE(search.firsts().has_pass);
}

TEST(LineSearch, ALongLineHasOneStartAndOneEndAndLosesNoMatch) {
  constexpr std::size_t kPieceBytes = 64 << 10;
  std::string line = "<" + std::string(3 * LineSearch::kMostLineBytes, 'x') + ">";
  line.replace(LineSearch::kMostLineBytes + kPieceBytes - 2, 5, "wrong");  // Across the end of its first part.
  const LineSearch::Firsts found = Search(line, kPieceBytes, "^x|x$|r$", "wrong");
  EXPECT_FALSE(found.has_pass);
  EXPECT_TRUE(Show(found.fail).starts_with("sim.log:1: x"));
  EXPECT_TRUE(Show(found.fail).contains("wrong"));
}

TEST(LineSearch, ALongMatchIsFoundOrItsLineIsNamed) {
  const auto search = [](std::size_t gap_bytes, const char* fail) {
    return Search("got" + std::string(gap_bytes, 'x') + "wrong", 64 << 10, "", fail);
  };
  EXPECT_TRUE(search(3 << 20, "got.*wrong").fail);
  EXPECT_EQ(Show(search(2 * LineSearch::kMostLineBytes, "got.*wrong").too_long), "sim.log:1: ");
  EXPECT_FALSE(search(2 * LineSearch::kMostLineBytes, "bad").too_long);
}

TEST(LineSearch, EveryKindOfLineEndGivesWhatANewlineDoes) {
  const std::array<std::string_view, 6> lines = {"", "DONE", "not DONE", "\x1b[31mbad\x1b[0m", "not bad", "Error: x"};
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const std::string_view line_end = std::array{"\r\n", "\n\r", "\r\r\n", "\r\n\r"}[random() % 4];
    std::string plain;
    std::string text;
    for (std::size_t count = random() % 6; count > 0; --count) {
      const std::string_view line = lines.at(random() % lines.size());
      plain.append(line).append("\n");
      text.append(line).append(line_end);
    }
    const char* fail = std::array{"^bad$", "^$", "^[^nD]"}[random() % 3];
    const LineSearch::Firsts wanted = Search(plain, 100, "^DONE$", fail);
    const LineSearch::Firsts found = Search(text, 1 + random() % 20, "^DONE$", fail);
    EXPECT_EQ(std::tuple(found.has_pass, Show(found.fail), Show(found.simulator_error)),
              std::tuple(wanted.has_pass, Show(wanted.fail), Show(wanted.simulator_error)))
        << "seed " << seed;
  }
}

TEST(LineSearch, ALoneCarriageReturnEndsALineFromItsRulesOn) {
  for (const std::uint64_t rules : {kRulesOfReturns - 1, kRulesOfReturns}) {
    LineSearch search("^OK$", "^FAILED", rules);
    search.Add("10%\r20%\rFAILED\nboot\n\rOK\r\r\n");
    EXPECT_EQ(search.firsts().fail.has_value(), rules == kRulesOfReturns);
    EXPECT_EQ(search.firsts().has_pass, rules == kRulesOfReturns);
  }
}

TEST(LineSearch, AProgramOfEarlierRulesKeepsItsVerdict) {
  for (const std::uint64_t rules : {kRulesOfEvidence - 1, kRulesOfEvidence}) {
    LineSearch search(std::nullopt, std::nullopt, rules);
    search.Add(" UVM_ERROR : 1\nboot[45] %Error: no\n");
    EXPECT_EQ(search.firsts().error_count.has_value(), rules == kRulesOfEvidence);
    EXPECT_EQ(search.firsts().simulator_error.has_value(), rules == kRulesOfEvidence);
  }
}

}  // namespace
}  // namespace tine
