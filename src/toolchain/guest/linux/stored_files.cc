#include "toolchain/guest/linux/stored_files.h"

#include <algorithm>
#include <optional>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/scratch_files.h"

namespace tine::guest {
namespace {

constexpr std::size_t kMostKnownFiles = 1024;

struct KnownFile {
  std::uint64_t size_bytes = 0;
  std::optional<bool> was_another_tasks;
};
constinit Lazy<PrivateMap<PrivateString, KnownFile>> known_files;

KnownFile* FindKnown(std::string_view name) {
  if (!known_files.made()) return nullptr;
  const auto found = known_files->find(name);
  return found == known_files->end() ? nullptr : &found->second;
}

Call CallFor(RecordKind kind) {
  if (kind == RecordKind::kResize) return Call::kResizeFile;
  return kind == RecordKind::kWrite ? Call::kWriteFile : Call::kWriteOrAppend;
}

}  // namespace

std::uint64_t StoredSize(std::string_view name) {
  const KnownFile* known = FindKnown(name);
  return known != nullptr ? known->size_bytes : CallNode(Call::kFileSize, abi::FileAccess{ArrayOf(name)});
}

bool IsKnownToBeStored(std::string_view name) { return FindKnown(name) != nullptr; }

void ChangeStoredFile(RecordKind kind, std::string_view name, std::uint64_t offset, std::span<const char> bytes) {
  KnownFile* known = FindKnown(name);
  const bool resizes = kind == RecordKind::kResize;
  NoteScratchChanged(name, /*is_emptied=*/resizes && offset == 0);
  // What the node may refuse goes at once, so that the task fails where it should.
  const bool is_safe = known != nullptr && offset < abi::kMostFileBytes - sizeof(abi::Outbox);
  if (!is_safe || !PutInOutbox(kind, name, offset, bytes)) {
    NoteCallToWrite();
    CallNode(CallFor(kind), abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
  }
  if (known != nullptr) {
    known->size_bytes = resizes ? offset : std::max(known->size_bytes, offset + bytes.size());
  } else if (IsOutboxOpen()) {
    if (known_files->size() == kMostKnownFiles) known_files->clear();
    known_files->emplace(name, KnownFile{resizes ? offset : StoredSize(name)});
  }
}

// Renaming a file to its own name changes nothing, and says whether that is allowed.
bool MayBeAnotherTasks(std::string_view name) {
  KnownFile* known = FindKnown(name);
  if (known != nullptr && known->was_another_tasks) return *known->was_another_tasks;
  const bool is_refused = CallNode(Call::kRenameFile, abi::FileAccess{ArrayOf(name), 0, ArrayOf(name)}) == 0;
  if (known != nullptr) known->was_another_tasks = is_refused;
  return is_refused;
}

void ForgetStoredFile(std::string_view name) {
  if (IsKnownToBeStored(name)) known_files->erase(known_files->find(name));
}

void ForgetStoredFiles() {
  if (known_files.made() && !known_files->empty()) known_files->clear();
}

}  // namespace tine::guest
