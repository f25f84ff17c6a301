#include "tools/cli/list_choice.h"

#include <fmt/ranges.h>

#include <cmath>
#include <unordered_map>

#include "base/glob.h"
#include "base/quoted.h"
#include "tools/cli/list_placeholders.h"

namespace tine {
namespace {

using Section = ListFile::Section;

// A multiplier leaves each at least one.
std::uint64_t Multiplied(std::uint32_t count, double multiplier) {
  return std::clamp<double>(std::round(count * multiplier), 1, ListFile::kMostTests + 1);
}

Result<std::vector<ChosenTest>> ExpandSeeds(const ListFile& file, double multiplier, std::uint64_t run_seed) {
  std::vector<ChosenTest> tests;
  for (const Section& section : file.tests) {
    const auto numbered = [&](std::uint32_t number) { return fmt::format("{}-{}", section.name, number); };
    const auto draw = [&](const std::string& name, bool has_several_seeds) {
      tests.push_back({name, SeedOf(run_seed, name), &section, has_several_seeds});
    };
    if (const auto* count = std::get_if<std::uint32_t>(&section.seeds)) {
      const std::uint64_t last = Multiplied(*count, multiplier);
      for (std::uint32_t number = 1; number <= last; ++number) draw(numbered(number), *count > 1);
    } else if (const auto* seeds = std::get_if<std::vector<std::uint32_t>>(&section.seeds)) {
      for (const std::uint32_t seed : *seeds) tests.push_back({numbered(seed), seed, &section});
    } else {
      draw(section.name, /*has_several_seeds=*/false);
    }
    if (tests.size() <= ListFile::kMostTests) continue;
    return file.Complain(section.line,
                         fmt::format("here the list passes {} tests; split it into jobs", ListFile::kMostTests));
  }
  return tests;
}

Result<> CheckNames(const ListFile& file, const std::vector<ChosenTest>& tests) {
  std::unordered_map<std::string_view, const Section*> sections(tests.size());
  for (const ChosenTest& test : tests) {
    TRY(file.At(test.section->line, CheckTestName(test.name)));
    const auto [first, is_new] = sections.emplace(test.name, test.section);
    if (is_new) continue;
    const std::string remedy =
        first->second == test.section
            ? "list each of its seeds once"
            : fmt::format("rename this one, or that of {}", file.DescribeLine(first->second->line, test.section->line));
    return file.Complain(test.section->line, fmt::format("two tests are named {}; {}", Quoted(test.name), remedy));
  }
  return {};
}

std::vector<std::string> TextsOf(std::span<const ListFile::NamedPath> paths) {
  std::vector<std::string> texts;
  for (const auto& named : paths) texts.insert(texts.end(), {named.name, named.path.native()});
  return texts;
}

// What it runs, and how that is judged. Not `timeout`, `cost` or `memory`, which a script may estimate for each seed.
Hash IdentityOf(const Section& section) {
  const TestSetup& setup = section.setup;
  return HashValues("identity of a test", section.top, setup.arguments, setup.environment, TextsOf(section.files),
                    setup.pass, setup.fail, setup.logs, setup.max_time, setup.max_ticks,
                    section.expect ? TextsOf(*section.expect) : std::vector<std::string>(), section.command.words,
                    section.before.words, section.after.words);
}

// A generated list may give each seed of one test a section of its own, so those are taken together.
Result<> MarkSeveralSeeds(const ListFile& file, std::vector<ChosenTest>& tests) {
  struct Alike {
    std::uint32_t first_seed = 0;
    bool has_others = false;
  };
  std::map<Hash, Alike> groups;
  std::vector<std::pair<ChosenTest*, const Alike*>> members;
  const Section* last = nullptr;
  Alike* group = nullptr;
  for (ChosenTest& test : tests) {
    if (test.name == test.section->name) continue;  // It has no `seeds`.
    if (std::exchange(last, test.section) != test.section) {
      const Hash identity = IdentityOf(TRY(WithTopAndName(file, *test.section)));
      group = &groups.try_emplace(identity, test.seed).first->second;
    }
    group->has_others |= test.seed != group->first_seed;
    members.emplace_back(&test, group);
  }
  for (const auto& [test, alike] : members) test->has_several_seeds |= alike->has_others;
  return {};
}

bool Matches(const std::string& glob, const std::string& name) { return glob == name || MatchesGlob(glob, name); }

bool IsMatched(const TestChoice& choice, const std::string& name) {
  return choice.globs.empty() ||
         std::ranges::any_of(choice.globs, [&](const std::string& glob) { return Matches(glob, name); });
}

Result<> ChooseKept(const ListFile& file, std::vector<ChosenTest>& tests) {
  if (!file.kept) return {};
  std::map<std::string, std::uint32_t> missing = file.kept->seeds;
  std::erase_if(tests, [&](const ChosenTest& test) { return missing.erase(test.name) == 0; });
  if (!missing.empty()) {
    return Fail(ErrorKind::kBadInput, "{} lacks the test {}, which is to be kept; put it back, or rank its tests again",
                file.path.native(), Quoted(missing.begin()->first));
  }
  for (ChosenTest& test : tests) test.seed = file.kept->seeds.at(test.name);
  return {};
}

Result<> ChooseByName(const ListFile& file, const TestChoice& choice, std::vector<ChosenTest>& tests) {
  for (const std::string& glob : choice.globs) {
    if (std::ranges::any_of(tests, [&](const ChosenTest& test) { return Matches(glob, test.name); })) continue;
    const auto near = std::ranges::find_if(tests, [&](const ChosenTest& test) { return test.name.contains(glob); });
    return Fail(ErrorKind::kBadInput, "{}: no test matches --only {}; give a whole name, such as {}, or use *",
                file.path.native(), Quoted(glob), Quoted((near == tests.end() ? tests.front() : *near).name));
  }
  std::erase_if(tests, [&](const ChosenTest& test) { return !IsMatched(choice, test.name); });
  return {};
}

Result<> ChooseFailed(const ListFile& file, const TestChoice& choice, std::vector<ChosenTest>& tests) {
  if (!choice.failed) return {};
  std::set<std::string> missing = *choice.failed;
  std::erase_if(tests, [&](const ChosenTest& test) { return missing.erase(test.name) == 0; });
  const auto gone = std::ranges::find_if(missing, [&](const std::string& name) { return IsMatched(choice, name); });
  if (gone != missing.end()) {
    return Fail(ErrorKind::kBadInput, "{} lacks the test {}, which --failed-in chooses; put it back, or add --only",
                file.path.native(), Quoted(*gone));
  }
  if (!tests.empty()) return {};
  return Fail(ErrorKind::kBadInput, "{}: none{} failed in that run; leave the flag out", kNothingToRetry,
              choice.globs.empty() ? "" : " that matches --only");
}

Result<> ChooseByTag(const ListFile& file, const TestChoice& choice, std::vector<ChosenTest>& tests) {
  if (choice.tags.empty()) return {};
  std::set<std::string> known;
  for (const Section& section : file.tests) known.insert(section.tags.begin(), section.tags.end());
  for (const std::string& tag : choice.tags) {
    if (known.contains(tag)) continue;
    return Fail(ErrorKind::kBadInput, "{}: no test has the tag {}; {}", file.path.native(), Quoted(tag),
                known.empty() ? R"(give some one, as in tags = ["smoke"])"
                              : fmt::format("its tags are {}", fmt::join(known, ", ")));
  }
  std::erase_if(tests, [&](const ChosenTest& test) {
    return std::ranges::none_of(choice.tags, [&](const std::string& tag) { return test.section->tags.contains(tag); });
  });
  if (!tests.empty()) return {};
  return Fail(ErrorKind::kBadInput, "{}: no test that {} chooses has the tag {}", file.path.native(),
              choice.failed ? "--failed-in" : "--only", fmt::join(choice.tags, " or "));
}

}  // namespace

std::uint32_t SeedOf(std::uint64_t run_seed, const std::string& name) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, HashValues("seed of a test", run_seed, name).bytes.data(), sizeof bits);
  return 1 + bits % ListFile::kHighestSeed;
}

Result<std::vector<ChosenTest>> ChooseTests(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed) {
  std::vector<ChosenTest> tests = TRY(ExpandSeeds(file, choice.seed_multiplier, run_seed));
  TRY(CheckNames(file, tests));
  TRY(MarkSeveralSeeds(file, tests));
  TRY(ChooseKept(file, tests));
  TRY(ChooseByName(file, choice, tests));
  TRY(ChooseFailed(file, choice, tests));
  TRY(ChooseByTag(file, choice, tests));
  for (ChosenTest& test : tests) {
    if (const auto earlier = choice.seeds.find(test.name); earlier != choice.seeds.end()) test.seed = earlier->second;
  }
  return tests;
}

}  // namespace tine
