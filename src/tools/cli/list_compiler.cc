#include "tools/cli/list_compiler.h"

#include <unordered_map>

#include "base/glob.h"
#include "base/quoted.h"
#include "base/relative_name.h"
#include "tools/cli/list_images.h"
#include "tools/cli/named_paths.h"

namespace tine {
namespace {

using Section = ListFile::Section;

constexpr std::size_t kMostFiles = 100'000;  // With more, a job is too large a request for a node.

struct Test {
  std::string name;
  std::uint32_t seed = 0;
  const Section* section = nullptr;
};

// Users note these seeds down, and --failed-in counts on them, so this must never change.
std::uint32_t SeedOf(std::uint64_t run_seed, const std::string& name) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, HashValues("seed of a test", run_seed, name).bytes.data(), sizeof bits);
  return 1 + bits % ListFile::kHighestSeed;
}

Result<std::vector<Test>> ExpandSeeds(const ListFile& file, std::uint64_t run_seed) {
  std::vector<Test> tests;
  for (const Section& section : file.tests) {
    const auto numbered = [&](std::uint32_t number) { return fmt::format("{}-{}", section.name, number); };
    const auto draw = [&](const std::string& name) { tests.push_back({name, SeedOf(run_seed, name), &section}); };
    if (const auto* count = std::get_if<std::uint32_t>(&section.seeds)) {
      for (std::uint32_t number = 1; number <= *count; ++number) draw(numbered(number));
    } else if (const auto* seeds = std::get_if<std::vector<std::uint32_t>>(&section.seeds)) {
      for (const std::uint32_t seed : *seeds) tests.push_back({numbered(seed), seed, &section});
    } else {
      draw(section.name);
    }
    if (tests.size() <= ListFile::kMostTests) continue;
    return file.Complain(section.line,
                         fmt::format("here the list passes {} tests; split it into jobs", ListFile::kMostTests));
  }
  return tests;
}

Result<> CheckNames(const ListFile& file, const std::vector<Test>& tests) {
  std::unordered_map<std::string_view, const Section*> sections(tests.size());
  for (const auto& [name, seed, section] : tests) {
    TRY(file.At(section->line, CheckTestName(name)));
    const auto [first, is_new] = sections.emplace(name, section);
    if (is_new) continue;
    const std::string remedy = first->second == section
                                   ? "list each of its seeds once"
                                   : fmt::format("rename this one, or that of line {}", first->second->line);
    return file.Complain(section->line, fmt::format("two tests are named {}; {}", Quoted(name), remedy));
  }
  return {};
}

bool Matches(const std::string& glob, const std::string& name) { return glob == name || MatchesGlob(glob, name); }

Result<> Choose(const ListFile& file, const TestChoice& choice, std::vector<Test>& tests) {
  const auto is_matched = [&](const std::string& name) {
    return choice.globs.empty() ||
           std::ranges::any_of(choice.globs, [&](const std::string& glob) { return Matches(glob, name); });
  };
  for (const std::string& glob : choice.globs) {
    if (std::ranges::any_of(tests, [&](const Test& test) { return Matches(glob, test.name); })) continue;
    const auto near = std::ranges::find_if(tests, [&](const Test& test) { return test.name.contains(glob); });
    return Fail(ErrorKind::kBadInput, "{}: no test matches --only {}; give a whole name, such as {}, or use *",
                file.path.native(), Quoted(glob), Quoted((near == tests.end() ? tests.front() : *near).name));
  }
  std::erase_if(tests, [&](const Test& test) { return !is_matched(test.name); });
  if (!choice.failed) return {};
  std::set<std::string> missing = *choice.failed;
  std::erase_if(tests, [&](const Test& test) { return missing.erase(test.name) == 0; });
  if (const auto gone = std::ranges::find_if(missing, is_matched); gone != missing.end()) {
    return Fail(ErrorKind::kBadInput, "{} lacks the test {}, which --failed-in chooses; put it back, or add --only",
                file.path.native(), Quoted(*gone));
  }
  if (!tests.empty()) return {};
  return Fail(ErrorKind::kBadInput, "--failed-in chooses no test: none{} failed in that run; leave the flag out",
              choice.globs.empty() ? "" : " that matches --only");
}

std::vector<std::string> TextsOf(std::span<const ListFile::NamedPath> paths) {
  std::vector<std::string> texts;
  for (const auto& named : paths) texts.insert(texts.end(), {named.name, named.path.native()});
  return texts;
}

// What it runs, and how that is judged. Not `timeout`, `cost` or `memory`, which a script may estimate for each seed.
auto IdentityOf(const Section& section) {
  const TestSetup& setup = section.setup;
  return std::tuple(setup.arguments, setup.environment, TextsOf(section.files), setup.pass, setup.fail, setup.logs,
                    setup.max_time, setup.max_ticks,
                    section.expect ? TextsOf(*section.expect) : std::vector<std::string>());
}

// A generated list may give each seed of one test a section of its own, so those are taken together.
std::set<const Section*> SectionsWithSeveralSeeds(const std::vector<Test>& tests) {
  struct Alike {
    std::set<const Section*> sections;
    std::set<std::uint32_t> seeds;
  };
  std::map<decltype(IdentityOf({})), Alike> groups;
  Alike* group = nullptr;
  for (const auto& [name, seed, section] : tests) {
    if (name == section->name) continue;  // It has no `seeds`.
    if (group == nullptr || !group->sections.contains(section)) {
      group = &groups[IdentityOf(*section)];
      group->sections.insert(section);
    }
    group->seeds.insert(seed);
  }
  std::set<const Section*> sections;
  for (auto& [key, alike] : groups) {
    if (alike.seeds.size() > 1) sections.merge(alike.sections);
  }
  return sections;
}

class Compiler {
 public:
  Compiler(const ListFile& file, const FileSet& inputs, const AddListedFile& add_file, ListImages& images)
      : file_(file), inputs_(inputs), add_file_(add_file), images_(images) {}

  Result<TestList> Compile(std::vector<Test> tests, std::uint64_t run_seed,
                           const std::set<const Section*>& with_several_seeds) && {
    if (!file_.top.files.empty()) top_sets_.push_back(AddSet(TRY(ReadFiles(file_.top.files, CoversNothing()))));
    if (file_.boot) list_.boot = {file_.boot->until_time, SeedOf(run_seed, ""), TRY(AddSetup(file_.top))};
    const Section* last = nullptr;
    std::uint32_t setup = 0;
    for (auto& [name, seed, section] : tests) {
      if (std::exchange(last, section) != section) setup = TRY(AddSetup(*section));
      list_.setups[setup].has_several_seeds = with_several_seeds.contains(section);
      list_.tests.push_back({std::move(name), seed, setup});
    }
    return std::move(list_);
  }

 private:
  Result<std::uint32_t> AddSetup(const Section& section) {
    TestSetup setup = section.setup;
    setup.file_sets = top_sets_;
    if (section.expect)
      setup.expect = TRY(ReadFiles(*section.expect, [](const std::string& /*name*/) { return false; }));
    if (&section != &file_.top) {
      const std::vector<std::string>& first = file_.top.setup.arguments;
      setup.own_argument_count = setup.arguments.size();
      setup.arguments.insert(setup.arguments.begin(), first.begin(), first.end());
      setup.environment.insert(file_.top.setup.environment.begin(), file_.top.setup.environment.end());
      for (const ListFile::NamedPath& named : section.files) TRY(AddOwnFiles(named, setup));
    }
    if (!section.command.words.empty()) setup.command = TRY(AddCommand(section));
    bytes_ += Encode(setup).size();
    TRY(file_.CheckSize(section.line, bytes_));
    list_.setups.push_back(std::move(setup));
    return list_.setups.size() - 1;
  }

  Result<CommandSetup> AddCommand(const Section& section) {
    if (!list_.commands) list_.commands = TRY(images_.AddPlace(file_, add_file_));
    CommandSetup command = section.command;
    for (const auto& [name, path, line] : section.images) {
      command.images.push_back(TRY(file_.At(line, images_.Add(path, add_file_))));
    }
    command.images.push_back(TRY(images_.Add(file_.folder(), add_file_)));
    return command;
  }

  // Each key has a set of its own, so that a folder is listed once whatever else its tests have.
  Result<> AddOwnFiles(const ListFile::NamedPath& named, TestSetup& setup) {
    const auto [known, is_new] = sets_.try_emplace({named.name, named.path.native()});
    if (is_new) known->second = AddSet(TRY(ReadFiles({&named, 1}, CoversNothing())));
    for (const std::uint32_t earlier : setup.file_sets) {
      const FileSet& others = list_.file_sets[earlier];
      if (RivalIn(others, named.name) == nullptr || !compared_.emplace(earlier, known->second).second) continue;
      for (const auto& [name, contents] : list_.file_sets[known->second]) TRY(CheckFits(name, named.line, others));
    }
    setup.file_sets.push_back(known->second);
    return {};
  }

  Result<> CheckFits(const std::string& name, std::uint32_t line, const FileSet& others) const {
    if (others.contains(name) || RivalIn(others, name) == nullptr) return {};
    return file_.Complain(line, fmt::format("with {}, one name is both a file and a folder; rename one", Quoted(name)));
  }

  std::uint32_t AddSet(FileSet files) {
    bytes_ += Encode(files).size();
    list_.file_sets.push_back(std::move(files));
    return list_.file_sets.size() - 1;
  }

  MayLeaveOut CoversNothing() const {
    return [this](const std::string& name) {
      return RivalIn(inputs_, name) == nullptr &&
             (top_sets_.empty() || RivalIn(list_.file_sets[top_sets_.front()], name) == nullptr);
    };
  }

  Result<FileSet> ReadFiles(std::span<const ListFile::NamedPath> paths, const MayLeaveOut& may_leave_out) {
    FileSet files;
    for (const auto& [key, top, line] : paths) {
      for (const auto& [name, path] : TRY(file_.At(line, ListFilesBelow("the list", key, top, may_leave_out)))) {
        TRY(CheckFits(name, line, files));
        files[name] = TRY(file_.At(line, ReadFile(path)));
      }
    }
    return files;
  }

  Result<FileRef> ReadFile(const std::filesystem::path& path) {
    const auto [known, is_new] = files_.try_emplace(path.native());
    if (files_.size() > kMostFiles) {
      return Fail(ErrorKind::kBadInput, "here the list passes {} files; split it into jobs", kMostFiles);
    }
    if (is_new) known->second = TRY(add_file_(path));
    return known->second;
  }

  const ListFile& file_;
  const FileSet& inputs_;
  const AddListedFile& add_file_;
  ListImages& images_;
  TestList list_;
  std::uint64_t bytes_ = 0;
  std::vector<std::uint32_t> top_sets_;
  std::map<std::pair<std::string, std::string>, std::uint32_t> sets_;  // By name and path.
  std::set<std::pair<std::uint32_t, std::uint32_t>> compared_;
  std::unordered_map<std::string, FileRef> files_;  // By path.
};

}  // namespace

Result<TestList> CompileList(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed,
                             const FileSet& inputs, const AddListedFile& add_file, ListImages& images) {
  std::vector<Test> tests = TRY(ExpandSeeds(file, run_seed));
  TRY(CheckNames(file, tests));
  const std::set<const Section*> with_several_seeds = SectionsWithSeveralSeeds(tests);
  TRY(Choose(file, choice, tests));
  for (Test& test : tests) {
    if (const auto earlier = choice.seeds.find(test.name); earlier != choice.seeds.end()) test.seed = earlier->second;
  }
  return Compiler(file, inputs, add_file, images).Compile(std::move(tests), run_seed, with_several_seeds);
}

}  // namespace tine
