// The file that --tests names, as it is written. docs/tests.md describes it.
#pragma once

#include <filesystem>
#include <memory>
#include <variant>

#include "execute/task/test_list.h"

namespace tine {

struct ListFile {
  static constexpr std::uint32_t kMostTests = 1'000'000;
  static constexpr std::uint32_t kHighestSeed = 0x7fff'ffff;

  // One key of `files` or `expect`.
  struct NamedPath {
    std::string name;
    std::filesystem::path path;  // From the current folder.
    std::uint32_t line = 0;
  };

  // The top, or one [[test]] with the top's defaults put in. But its arguments, `env` and `files` are only its own.
  struct Section {
    std::string name;
    std::uint32_t line = 0;
    std::map<std::string_view, std::uint32_t> key_lines;  // Of its own keys.
    TestSetup setup;                                      // Without files or a command.
    CommandSetup command;                                 // Without images, and without words if it has none.
    std::vector<NamedPath> images;                        // They have no names.
    std::vector<NamedPath> files;
    std::shared_ptr<const std::vector<NamedPath>> expect;                           // Null if it has none.
    std::variant<std::monostate, std::uint32_t, std::vector<std::uint32_t>> seeds;  // None, how many, or which.
  };

  // It opens no other file. Every error is kBadInput, and names the line.
  static Result<ListFile> Read(const std::filesystem::path& path);

  bool HasVariables() const;
  bool HasCommands() const;
  std::filesystem::path folder() const { return path.has_parent_path() ? path.parent_path() : "."; }

  std::unexpected<Error> Complain(std::uint32_t line, std::string_view problem) const;
  // For the size of what the tests up to that line have together.
  Result<> CheckSize(std::uint32_t line, std::uint64_t bytes) const;
  template <class T>
  Result<T> At(std::uint32_t line, Result<T> result) const {
    return result ? std::move(result) : Complain(line, result.error().message);
  }

  std::filesystem::path path;
  Section top;
  std::vector<Section> tests;
  std::optional<SharedBoot> boot;  // With only its time.
};

}  // namespace tine
