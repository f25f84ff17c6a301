#pragma once

#include <map>
#include <optional>
#include <string>

#include "execute/task/draft_file.h"
#include "execute/task/result.h"
#include "execute/task/spec.h"

namespace tine {

// The /out folder as one task sees it: the files that it inherited, those that it joined, and those that it is making.
// Also its scratch files, whose names start with a slash. They are inherited too, but are no part of its result.
// Throws TaskFault for a name or a size that no file can have.
class OutFiles {
 public:
  using Table = std::map<std::string, OutputFile>;

  // `fork` is null for the root.
  OutFiles(const ForkSpec* fork, TaskBlobs& blobs) : fork_(fork), blobs_(blobs) {}

  Result<std::optional<std::uint64_t>> Size(const std::string& name);
  // The bytes from `offset` to the end of its chunk; none at the end of the file.
  Result<Blob> ReadSome(const std::string& name, std::uint64_t offset);
  Result<std::vector<std::string>> Names();

  // The task's own file of this name. If need be it is new, or a copy of the first `kept_bytes` of another task's.
  // `size` is the most that it is about to grow to.
  Result<DraftFile*> Make(const std::string& name, std::uint64_t size, std::uint64_t kept_bytes = UINT64_MAX);
  // These change nothing, and give false, if the file is missing or is another task's output.
  Result<bool> Remove(const std::string& name);
  Result<bool> Rename(const std::string& from, const std::string& to);

  // For the children of a fork.
  Result<FileRef> SaveTable();
  // A child's file that someone else made first.
  Result<std::optional<Conflict>> Check(const TaskId& child, const TaskResult& result);
  void Join(const Table& files);

  // Sets the result's files, and its conflict if it has none and the task made a file a second time.
  Result<> Finish(TaskResult& result) &&;

 private:
  // A file that another task made.
  Result<const OutputFile*> FindOthers(const std::string& name);
  // One that cannot exist beside `name`: it has that name, or one of the two is the other's folder.
  Result<const OutputFile*> FindRival(const std::string& name);
  Result<Table*> Inherited();
  // Checks a name that the task is about to give a file, and notes the conflict if another task has used it.
  Result<> Claim(const std::string& name);

  const ForkSpec* fork_;
  TaskBlobs& blobs_;
  std::optional<Table> inherited_;  // Read when first needed.
  Table joined_;
  std::map<std::string, DraftFile> drafts_;
  DraftFile* last_written_ = nullptr;
  std::optional<Conflict> remade_;
  std::optional<FileRef> saved_table_;
};

}  // namespace tine
