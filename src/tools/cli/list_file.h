// The file that --tests names, as it is written. docs/tests.md describes it.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <variant>

#include "execute/task/test_list.h"
#include "tools/cli/kept_tests.h"

namespace tine {

// Lines are numbered through all of its files, as if each followed the one that was read before it.
struct ListFile {
  static constexpr std::uint32_t kMostTests = 1'000'000;
  static constexpr std::uint32_t kHighestSeed = 0x7fff'ffff;

  // One key of `files` or `expect`.
  struct NamedPath {
    std::string name;
    std::filesystem::path path;  // From the current folder.
    std::uint32_t line = 0;
  };

  // A top, or one [[test]] with its top's defaults put in. But its arguments, `env` and `files` are only its own.
  struct Section {
    std::string name;
    std::uint32_t line = 0;
    std::uint32_t top = 0;  // A place in `tops`.
    std::set<std::string> tags;
    std::map<std::string_view, std::uint32_t> key_lines;  // Of its own keys.
    TestSetup setup;                                      // Without files or a command.
    CommandSetup command;                                 // Without images, and without words if it has none.
    CommandSetup before, after;                           // Only their words.
    std::vector<NamedPath> images;                        // They have no names.
    std::vector<NamedPath> files;
    std::shared_ptr<const std::vector<NamedPath>> expect;                           // Null if it has none.
    std::variant<std::monostate, std::uint32_t, std::vector<std::uint32_t>> seeds;  // None, how many, or which.

    bool has_steps() const { return !before.words.empty() || !after.words.empty(); }
    bool has_commands() const { return !command.words.empty() || has_steps(); }
  };

  struct Source {
    std::filesystem::path path;
    std::uint32_t lines_before = 0;
  };

  // It opens no other file but those that it includes. Every error is kBadInput, and names the line.
  static Result<ListFile> Read(const std::filesystem::path& path);

  bool HasVariables() const;
  bool HasCommands() const;
  const Section& TopOf(const Section& section) const { return tops[section.top]; }
  std::filesystem::path folder() const { return path.has_parent_path() ? path.parent_path() : "."; }

  std::unexpected<Error> Complain(std::uint32_t line, std::string_view problem) const;
  // "line 7", with its file if that is not the file of the line `seen_from`.
  std::string DescribeLine(std::uint32_t line, std::uint32_t seen_from) const;
  const Source& SourceOf(std::uint32_t line) const;
  // For the size of what the tests up to that line have together.
  Result<> CheckSize(std::uint32_t line, std::uint64_t bytes) const;
  template <class T>
  Result<T> At(std::uint32_t line, Result<T> result) const {
    return result ? std::move(result) : Complain(line, result.error().message);
  }

  std::filesystem::path path;
  std::optional<KeptTests> kept;  // If the file that was named only keeps some tests of `path`.
  std::vector<Source> sources;
  std::vector<Section> tops;  // That of `path`, and then that of each included file that has tests.
  std::vector<Section> tests;
  std::vector<Waiver> waivers;
  std::optional<SharedBoot> boot;  // With only its time.
};

}  // namespace tine
