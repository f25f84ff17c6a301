// What a list says of its tests that are Linux commands. See docs/commands-as-tests.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/relative_name.h"
#include "data/store/file.h"

namespace tine {

// From these rules on, a test of the program's list may be a command.
inline constexpr std::uint64_t kRulesOfCommands = 15;

// What all the commands of a list share.
struct CommandPlace {
  FileRef kernel;      // Each run keeps its own, so mending the kernel changes no saved answer.
  std::string folder;  // Where they start: the list's, as a real and absolute path.
  TINE_FIELDS(kernel, folder)
  TINE_ADDED_FIELDS()
  bool Valid() const { return folder == "/" || (folder.starts_with('/') && IsPlainRelativeName(folder.substr(1))); }
};

struct CommandSetup {
  // With the list's folder. One more is made of a test's `files`.
  static constexpr std::size_t kMostImages = 32;
  static constexpr std::uint32_t kMostCpus = 1024;

  std::vector<std::string> words;                   // The test's arguments follow. "{seed}" stands for its seed.
  bool is_script = false;                           // Its one word is for /bin/sh -c.
  std::vector<FileRef> images;                      // Later ones cover earlier.
  std::optional<std::vector<std::string>> outputs;  // Globs. Nothing, for every file that it makes or changes.
  std::uint32_t cpus = 1;
  TINE_FIELDS(words, is_script, images, outputs, cpus)
  TINE_ADDED_FIELDS()
  bool Valid() const { return !words.empty() && images.size() <= kMostImages && cpus >= 1 && cpus <= kMostCpus; }
};

}  // namespace tine
