#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_set>

#include "abi/descriptor.h"
#include "execute/task/draft_file.h"
#include "execute/task/file_tables.h"
#include "execute/task/spec.h"

namespace tine {

// The /out folder as one task sees it: the files that it inherited, those that it joined, and those that it is making.
// Also its scratch files, whose names start with a slash. They are inherited too, but are no part of its result.
// Throws TaskFault for a name or a size that no file can have.
class OutFiles {
 public:
  using Table = FileTables::Table;

  // `fork` is null for the root. Without `tables`, it decodes the fork's for itself.
  OutFiles(const ForkSpec* fork, TaskBlobs& blobs, std::uint64_t rules_version = abi::kRulesVersion,
           FileTables* tables = nullptr, Spool* spool = nullptr)
      : fork_(fork), blobs_(blobs), rules_version_(rules_version), tables_(tables), spool_(spool) {}

  Result<std::optional<std::uint64_t>> Size(const std::string& name);
  // The bytes from `offset` to the end of its chunk; none at the end of the file.
  Result<Blob> ReadSome(const std::string& name, std::uint64_t offset);
  Result<std::vector<std::string>> Names();
  // Each is null unless the file is the task's own, or is another's to which it has appended nothing.
  const DraftFile* FindOwn(const std::string& name) const {
    return drafts_.contains(name) ? &drafts_.at(name) : nullptr;
  }
  Result<const OutputFile*> FindUntouched(const std::string& name) {
    return drafts_.contains(name) || tails_.contains(name) ? nullptr : FindOthers(name);
  }
  // See abi::LookUp.
  Result<abi::LookUp::Found> LookUp(const std::string& name);
  Result<> List(const std::string& folder, std::set<std::string>& names);

  // The task's own file of this name. If need be it is new, or a copy of the first `kept_bytes` of another task's.
  // `size` is the most that it is about to grow to.
  Result<DraftFile*> Make(const std::string& name, std::uint64_t size, std::uint64_t kept_bytes = UINT64_MAX);
  // Whether it is an output that the task inherited or, from rules 14, joined; and `offset` is its end.
  Result<bool> EndsInherited(const std::string& name, std::uint64_t offset);
  // See abi::Call::kNoteTold.
  Result<bool> NoteTold(const std::string& name, std::uint64_t offset);
  // Adds to the end of a file that exists. Another task's stays that task's.
  Result<> Append(const std::string& name, ByteView bytes);
  // For a child's text, which this task has sent to that file.
  Result<> AddText(const std::string& name, ByteView text);
  // These change nothing, and give false, if the file is missing or is another task's output.
  Result<bool> Remove(const std::string& name);
  Result<bool> Rename(const std::string& from, const std::string& to);

  // For the children of a fork. With them, the task has forked that many.
  Result<FileRef> SaveTable(std::uint64_t children_forked);
  // A child's file that someone else made first, or one that it appended to and this task has since removed or renamed.
  Result<std::optional<Conflict>> Check(const TaskId& child, const TaskResult& result);
  // A file that no longer ends where the child was told that it did.
  Result<std::optional<std::string>> FindFalseEnd(const TaskResult& result);
  void Join(const Table& files);
  Result<> JoinAppended(const TaskResult& result);

  // For a test of a list. It starts with a copy of each file that the root made, and the root keeps none.
  Result<> CopyInherited();
  void ForgetOwn();
  void ForgetJoined(std::string_view prefix);
  // Once the task has ended: gives a file or a folder a name that is free, whoever made it.
  void MoveAtEnd(const std::string& from, const std::string& to);
  // Likewise: removes a file, if there is one.
  void Forget(const std::string& name);
  // The contents of a file that exists.
  Result<OutputFile> SealWithMaker(const std::string& name);
  Result<FileRef> Seal(const std::string& name) { return TRY(SealWithMaker(name)).contents; }
  const std::optional<Conflict>& remade() const { return remade_; }

  // Sets the result's files, and its conflict if it has none and the task made a file a second time.
  Result<> Finish(TaskResult& result) &&;

 private:
  // What has been appended here to another task's file.
  struct Tail {
    explicit Tail(TaskBlobs& blobs) : bytes(blobs), whole(blobs) {}
    DraftFile bytes;
    DraftFile whole;  // A copy of the file with them, as far as anyone has needed one.
    TINE_CHECKPOINTED((bytes, whole), ())
  };

  // Extends `copy`, which has the start of that file, to at least `size` bytes or the file's end.
  Result<> CopyRest(const std::string& name, std::uint64_t size, DraftFile& copy);
  Result<OutputFile> SealWhole(const std::string& name, Tail& tail);
  Result<DraftFile*> BeforeWriting(DraftFile& draft);
  void NoteDisplaced(const std::string& name);

  // A file that another task made.
  Result<const OutputFile*> FindOthers(const std::string& name);
  // One that cannot exist beside `name`: it has that name, or one of the two is the other's folder.
  Result<const OutputFile*> FindRival(const std::string& name);
  Result<const Table*> Inherited();
  // Of a file that one of those two has found.
  Result<TaskId> FirstMakerOf(const OutputFile& file);
  Result<FirstMakers> AllFirstMakers();
  Result<std::shared_ptr<const FileTables::Inherited>> ReadInherited();
  // Whether it had a scratch file of that name.
  Result<bool> Disinherit(const std::string& name);
  // Checks a name that the task is about to give a file, and notes the conflict if another task has used it.
  Result<> Claim(const std::string& name);
  bool RestoreRest(CheckpointReader& reader);

  const ForkSpec* fork_;
  TaskBlobs& blobs_;
  const std::uint64_t rules_version_;
  FileTables* const tables_;
  Spool* const spool_;
  std::shared_ptr<const Table> inherited_;  // Read when first needed.
  std::shared_ptr<Table> own_inherited_;    // The same, once it has been copied to be changed.
  Table joined_;
  FirstMakers joined_first_makers_;
  std::map<std::string, DraftFile> drafts_;
  std::map<std::string, Tail> tails_;
  std::unordered_set<std::string> told_;  // Inherited outputs of whose ends the task, or a child, has been told.
  std::uint64_t children_forked_ = 0;
  std::map<std::string, std::uint64_t> displaced_;  // Outputs that lost their names, with `children_forked_` then.
  DraftFile* last_written_ = nullptr;
  std::optional<Conflict> remade_;
  std::optional<FileRef> saved_table_;
  TINE_CHECKPOINTED((own_inherited_, drafts_, tails_, remade_, told_, joined_first_makers_),
                    (fork_, blobs_, rules_version_, tables_, spool_, inherited_, joined_, children_forked_, displaced_,
                     last_written_, saved_table_))
};

}  // namespace tine
