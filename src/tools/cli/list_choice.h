// Which tests a list stands for, and which of them a job runs.
#pragma once

#include <map>
#include <set>

#include "tools/cli/list_file.h"

namespace tine {

// A test is chosen if its globs, its tags and `failed` all allow it.
struct TestChoice {
  std::vector<std::string> globs;  // It must match one, if there are any; and each must match some test.
  std::vector<std::string> tags;   // Likewise.
  std::optional<std::set<std::string>>
      failed;  // By --failed-in. Each must be in the list, unless the others leave it out.
  std::map<std::string, std::uint32_t> seeds;  // Of the run that is repeated. They replace those that the list gives.
  double seed_multiplier = 1;                  // For each `seeds` that is a count.
};

// The error begins with this if --failed-in leaves no test.
inline constexpr std::string_view kNothingToRetry = "--failed-in chooses no test";

struct ChosenTest {
  std::string name;
  std::uint32_t seed = 0;
  const ListFile::Section* section = nullptr;
  bool has_several_seeds = false;  // See TestSetup.
};

// In the list's order. Every error is kBadInput.
Result<std::vector<ChosenTest>> ChooseTests(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed);

// Users note these seeds down, and --failed-in counts on them, so this must never change.
std::uint32_t SeedOf(std::uint64_t run_seed, const std::string& name);

}  // namespace tine
