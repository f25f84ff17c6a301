#include "base/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tine {
namespace {

std::string Draw(const std::vector<std::string>& pieces, std::mt19937& dice) {
  std::string text;
  for (std::size_t left = 1 + dice() % 6; left > 0; --left) text += pieces[dice() % pieces.size()];
  return text;
}

// Saved runs were judged with it.
TEST(Glob, MatchesWhatFnmatchDoesInAPlainEnvironment) {
  const std::vector<std::string> in_paths = {"a", "a", "b", "7", "_", "/", "-", "]", "[", "!", "^", "\\", "\xc3"};
  const std::vector<std::string> in_globs = {"a",      "b",   "_",   "/",    "*",    "*",           "?",
                                             "[",      "[!",  "[^",  "]",    "]",    "a-c",         "[-a]",
                                             "[a-]",   "\\a", "\\]", "\\\\", "\xc3", "[[:digit:]]", "[![:punct:]b]",
                                             "[[.a.]]"};
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int matches = 0;
  for (int i = 0; i < 1'000'000; ++i) {
    const std::string glob = Draw(in_globs, dice);
    const std::string path = Draw(in_paths, dice);
    const bool expected = fnmatch(glob.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
    ASSERT_EQ(MatchesGlob(glob, path), expected) << glob << " and " << path;
    matches += static_cast<int>(expected);
  }
  EXPECT_GT(matches, 10'000);
}

}  // namespace
}  // namespace tine
