#pragma once

#include <vector>

#include "abi/outbox.h"
#include "execute/task/guest_memory.h"

namespace tine {

// A copy of what a task has left in its abi::Outbox. Whatever follows a record that makes no sense is ignored.
class OutboxContents {
 public:
  // These point into the copy.
  struct FileChange {
    abi::OutboxRecord::Kind kind;
    std::string_view name;
    std::uint64_t offset;
    ByteView data;
  };
  struct Text {
    abi::Stream stream;
    Bytes bytes;
  };

  // It changes nothing, so the task may have stopped anywhere. Throws TaskFault if the task has protected its outbox.
  Result<> Read(const GuestMemory& guest);
  // Also empties the outbox.
  Result<> Take(const GuestMemory& guest);

  // Each in order. Neighbouring texts are of different streams.
  const std::vector<FileChange>& file_changes() const { return file_changes_; }
  const std::vector<Text>& texts() const { return texts_; }

 private:
  void Parse();

  Bytes records_;
  std::vector<FileChange> file_changes_;
  std::vector<Text> texts_;
};

}  // namespace tine
