// A list that only keeps some tests of another, with their seeds, as `tine coverage --rank` writes it.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"

namespace tine {

class TomlFile;

struct KeptTests {
  static bool IsIn(const TomlFile& file);
  // `path` is the file's own. Every error is kBadInput, and names the line.
  static Result<KeptTests> Read(const TomlFile& file, const std::filesystem::path& path);
  // For a file at `path`. kBadInput if TOML cannot hold one of its texts.
  Result<std::string> AsToml(const std::filesystem::path& path) const;

  std::filesystem::path from;                  // The other list, from the current folder.
  std::map<std::string, std::uint32_t> seeds;  // By the test's name.
  // These stand for what the command line does not give.
  std::uint64_t run_seed = 0;  // It decides each test's entropy.
  double seed_multiplier = 1;
  std::vector<std::string> arguments;
  std::map<std::string, std::string> environment;
};

}  // namespace tine
