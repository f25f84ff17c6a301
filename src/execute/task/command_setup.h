// What a list says of its tests that are Linux commands. See docs/commands-as-tests.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/relative_name.h"
#include "data/store/file.h"

namespace tine {

// From these rules on, a test of the program's list may be a command.
inline constexpr std::uint64_t kRulesOfCommands = 15;

// From these on, files keep their permissions, the order of their times and their holes, and links are followed, from
// the host to a command, between steps, and to its outputs.
inline constexpr std::uint64_t kRulesOfWholeTrees = 16;

// What the host had of one of a test's `files`, or of an input, besides its bytes.
struct FileTraits {
  std::uint16_t mode = 0;  // The permissions.
  std::uint64_t time_ns = 0;
  std::map<std::uint64_t, std::uint64_t> holes;  // Where each ends, by where it begins. See abi::ImageHole.
  TINE_FIELDS(mode, time_ns, holes)
  TINE_ADDED_FIELDS()
};
using TraitsByName = std::map<std::string, FileTraits>;

// What all the commands of a list share.
struct CommandPlace {
  FileRef kernel;      // Each run keeps its own, so mending the kernel changes no saved answer.
  std::string folder;  // Where they start: the list's, as a real and absolute path.
  TraitsByName input_traits;
  std::map<std::uint32_t, TraitsByName> file_traits;  // By the place of their set in TestList::file_sets.
  // Only for an export of one test: the real paths of the `files` and `expect` of all tests of the list's file, chosen
  // or not. Each may be a folder, and may have {seed}. Nothing, in a run of an earlier release.
  std::optional<std::vector<std::string>> listed_paths;
  TINE_FIELDS(kernel, folder)
  TINE_ADDED_FIELDS(input_traits, file_traits, listed_paths)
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
