#include "tools/cli/list_compiler.h"

#include <ranges>
#include <unordered_map>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "tools/cli/list_images.h"
#include "tools/cli/list_placeholders.h"
#include "tools/cli/named_paths.h"

namespace tine {
namespace {

using Section = ListFile::Section;

constexpr std::size_t kMostFiles = 100'000;  // With more, a job is too large a request for a node.

class Compiler {
 public:
  Compiler(const ListFile& file, const FileSet& inputs, const AddListedFile& add_file, ListImages& images)
      : file_(file), inputs_(inputs), add_file_(add_file), images_(images) {}

  Result<TestList> Compile(std::vector<ChosenTest> tests, std::uint64_t run_seed) && {
    if (file_.boot) {
      const Section& top = file_.tops.front();
      Section boot{.line = top.line, .setup = top.setup};
      list_.boot = {file_.boot->until_time, SeedOf(run_seed, ""), TRY(AddSetup(boot, /*seed=*/0))};
    }
    const Section* last = nullptr;
    Section filled;
    std::uint32_t setup = 0;
    for (auto& [name, seed, section, has_several_seeds] : tests) {
      const bool is_first = std::exchange(last, section) != section;
      if (is_first) filled = TRY(WithTopAndName(file_, *section));
      if (is_first || HasSeededPaths(filled)) setup = TRY(AddSetup(filled, seed));
      list_.setups[setup].has_several_seeds = has_several_seeds;
      list_.tests.push_back({std::move(name), seed, setup});
    }
    if (list_.commands) list_.commands->file_traits = std::move(traits_);
    return std::move(list_);
  }

 private:
  Result<std::uint32_t> AddSetup(const Section& section, std::uint32_t seed) {
    TestSetup setup = section.setup;
    TRY(UseTop(section.top));
    setup.file_sets = top_sets_;
    if (section.expect) {
      std::vector<ListFile::NamedPath> expect;
      for (const ListFile::NamedPath& named : *section.expect) expect.push_back(WithSeed(named, seed));
      setup.expect = TRY(ReadFiles(expect, [](const std::string& /*name*/) { return false; }));
    }
    for (const ListFile::NamedPath& named : section.files) {
      const ListFile::NamedPath seeded = WithSeed(named, seed);
      TRY(AddOwnFiles(seeded, setup));
      const FileSet& files = list_.file_sets[setup.file_sets.back()];
      std::erase_if(setup.seeded_files, [&](const std::string& name) { return files.contains(name); });
      if (seeded.path != named.path) std::ranges::copy(std::views::keys(files), std::back_inserter(setup.seeded_files));
    }
    if (!section.command.words.empty()) setup.command = TRY(AddCommand(section, section.command));
    if (!section.before.words.empty()) setup.before = TRY(AddCommand(section, section.before));
    if (!section.after.words.empty()) setup.after = TRY(AddCommand(section, section.after));
    bytes_ += Encode(setup).size();
    TRY(file_.CheckSize(section.line, bytes_));
    list_.setups.push_back(std::move(setup));
    return list_.setups.size() - 1;
  }

  // Sets `top_sets_` to those of its files that all its tests share.
  Result<> UseTop(std::uint32_t top) {
    const auto [known, is_new] = sets_by_top_.try_emplace(top);
    if (is_new) {
      top_sets_.clear();
      std::vector<ListFile::NamedPath> shared = file_.tops[top].files;
      std::erase_if(shared, VariesByTest);
      if (!shared.empty()) known->second = {TRY(AddSet(shared))};
    }
    top_sets_ = known->second;
    return {};
  }

  // `written` has the words. The section's `command` has the keys that all of a test's commands share.
  Result<CommandSetup> AddCommand(const Section& section, const CommandSetup& written) {
    if (!list_.commands) list_.commands = TRY(images_.AddPlace(file_, add_file_));
    CommandSetup command = section.command;
    command.words = written.words;
    command.is_script = written.is_script;
    command.images = TRY(images_.Add(file_, section.images, add_file_));
    return command;
  }

  // Each key has a set of its own, so that a folder is listed once whatever else its tests have.
  Result<> AddOwnFiles(const ListFile::NamedPath& named, TestSetup& setup) {
    const auto [known, is_new] = sets_.try_emplace({named.name, named.path.native()});
    if (is_new) known->second = TRY(AddSet({&named, 1}));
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

  Result<std::uint32_t> AddSet(std::span<const ListFile::NamedPath> paths) {
    FileSet files = TRY(ReadFiles(paths, CoversNothing(), has_commands_ ? &traits_[list_.file_sets.size()] : nullptr));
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

  Result<FileSet> ReadFiles(std::span<const ListFile::NamedPath> paths, const MayLeaveOut& may_leave_out,
                            TraitsByName* traits = nullptr) {
    FileSet files;
    for (const auto& [key, top, line] : paths) {
      for (const auto& [name, path] : TRY(file_.At(line, ListFilesBelow("the list", key, top, may_leave_out)))) {
        TRY(CheckFits(name, line, files));
        files[name] = TRY(file_.At(line, ReadFile(path)));
        if (const auto own = traits != nullptr ? TraitsOf(path) : std::nullopt) (*traits)[name] = *own;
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
  const bool has_commands_ = file_.HasCommands();
  TestList list_;
  std::map<std::uint32_t, TraitsByName> traits_;
  std::uint64_t bytes_ = 0;
  std::vector<std::uint32_t> top_sets_;
  std::map<std::uint32_t, std::vector<std::uint32_t>> sets_by_top_;
  std::map<std::pair<std::string, std::string>, std::uint32_t> sets_;  // By name and path.
  std::set<std::pair<std::uint32_t, std::uint32_t>> compared_;
  std::unordered_map<std::string, FileRef> files_;  // By path.
};

// With wherever the links below it lead. A test that was not chosen may name what does not exist.
void AddRealPaths(const std::filesystem::path& path, std::set<std::string>& paths) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path real = fs::weakly_canonical(fs::absolute(path, error), error);
  if (error || !paths.insert(real.has_filename() ? real : real.parent_path()).second) return;
  fs::recursive_directory_iterator below(real, fs::directory_options::skip_permission_denied, error);
  for (; !error && below != end(below); below.increment(error)) {
    if (std::error_code ignored; below->is_symlink(ignored)) AddRealPaths(below->path(), paths);
  }
}

std::vector<std::string> ListedPathsOf(const ListFile& file) {
  std::set<std::filesystem::path> named;
  const auto add = [&](std::span<const ListFile::NamedPath> some) {
    for (const ListFile::NamedPath& one : some) named.insert(one.path);
  };
  for (const Section& top : file.tops) add(top.files);
  for (const Section& test : file.tests) {
    const Section filled = WithTopAndName(file, test).value_or(test);
    add(filled.files);
    if (filled.expect) add(*filled.expect);
  }
  std::set<std::string> paths;
  for (const std::filesystem::path& path : named) AddRealPaths(path, paths);
  return {paths.begin(), paths.end()};
}

}  // namespace

Result<TestList> CompileList(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed,
                             const FileSet& inputs, const AddListedFile& add_file, ListImages& images) {
  std::vector<ChosenTest> tests = TRY(ChooseTests(file, choice, run_seed));
  TestList list = TRY(Compiler(file, inputs, add_file, images).Compile(std::move(tests), run_seed));
  if (list.commands) list.commands->listed_paths = ListedPathsOf(file);
  if (choice.seed_multiplier != 1) list.seed_multiplier = choice.seed_multiplier;
  return list;
}

}  // namespace tine
