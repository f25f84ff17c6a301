// What a task is a pure function of. All of it can be sent to another node.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data/store/file.h"
#include "data/workspace/range.h"
#include "data/workspace/reducer.h"

namespace tine {

// What all the tasks of a run share.
struct JobSpec {
  FileRef program;
  std::vector<std::string> arguments;
  std::map<std::string, FileRef> inputs;
  std::uint64_t seed = 0;
  std::uint64_t stack_bytes = abi::kStackBytes;  // Of each task, in whole MiB.
  std::optional<FileRef> tests;                  // An encoded TestList. AddTestList sets these two.
  std::vector<FileRef> test_files;               // Those that the list names; then see AddFilesOfCancelled.
  std::vector<std::string> user_folder;  // If it was started directly: the absolute paths of the current folder.
  std::map<std::string, std::string> environment;  // By --env.
  Bytes submitters_variables;                      // Only for warnings: see DigestNames.
  Bytes submitters_files;  // From rules 16, likewise: a listed bench fails if it tries in vain to read one of these.
  TINE_FIELDS(program, arguments, inputs, seed)
  TINE_ADDED_FIELDS(stack_bytes, tests, test_files, user_folder, environment, submitters_variables, submitters_files)
  bool Valid() const { return stack_bytes > 0 && stack_bytes <= abi::kMostStackBytes && stack_bytes % abi::kMiB == 0; }

  // All that its tasks can read, besides the program.
  std::vector<FileRef> InputFiles() const {
    std::vector<FileRef> files;
    for (const auto& [name, file] : inputs) files.push_back(file);
    if (tests) files.push_back(*tests);
    files.insert(files.end(), test_files.begin(), test_files.end());
    return files;
  }
};

// What the children of one fork share.
struct ForkSpec {
  TaskId parent;
  std::uint32_t first_child = 0;
  std::uint32_t count = 0;
  Ref snapshot;
  FileRef files;  // The table of the parent's /out files. Its origin is `parent`.
  Hash digest;    // Covers the parent's memory at the fork.
  std::uint64_t argument = 0;
  std::uint64_t thread_pointer = 0;
  RangeSet keep;
  std::vector<Reducer> reducers;
  std::uint32_t first_index = 0;  // What the program calls the first child. Only a second try's is not 0.
  TINE_FIELDS(parent, first_child, count, snapshot, files, digest, argument, thread_pointer, keep, reducers,
              first_index)
  TINE_ADDED_FIELDS()
  bool Valid() const { return !parent.empty() && count > 0 && count <= UINT32_MAX - first_child; }

  TaskId ChildId(std::uint32_t index) const { return parent.Child(first_child + index); }
};

struct TaskSpec {
  std::shared_ptr<const ForkSpec> fork;  // Null for the root.
  std::uint32_t index = 0;               // Position in its fork.
  std::vector<Range> heap_grants;        // The parent's replies to the task's requests for more heap, in order.
  TINE_FIELDS(fork, index, heap_grants)
  TINE_ADDED_FIELDS()
  bool Valid() const { return !fork || index < fork->count; }

  TaskId id() const { return fork ? fork->ChildId(index) : TaskId::Root(); }
};

}  // namespace tine
