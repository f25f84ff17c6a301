#include "toolchain/guest/linux/unstored_bytes.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/user_folder.h"

namespace tine::guest {
namespace {

PrivateString NoteOn(std::string_view name) { return PrivateString(name).append(abi::user_folder::kUnstoredSuffix); }

std::uint64_t CountUnstored(std::string_view name) {
  if (!IsStartedDirectly() || name.empty() || name.starts_with('/')) return 0;
  const std::uint64_t size_bytes = StoredSize(NoteOn(name));
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

void ReadUnstored(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  const PrivateString path = PrivateString("/out/").append(name);
  if (ReadUsersFileAt(path, offset, bytes) == bytes.size()) return;
  FailTask(path + " was cut short by something else while the program appended to it: run it again");
}

}  // namespace

void LeaveUnstored(std::string_view name, std::uint64_t size_bytes) {
  ResizeFile(name, size_bytes);
  ResizeFile(NoteOn(name), size_bytes);
}

void OverlayUnstored(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  const std::uint64_t end = std::min(CountUnstored(name), offset + bytes.size());
  if (offset < end) ReadUnstored(name, offset, bytes.first(end - offset));
}

void EndUnstored(std::string_view name, bool are_kept) {
  const std::uint64_t size_bytes = CountUnstored(name);
  if (size_bytes == 0) return;
  PrivateVector<char> piece;
  for (std::uint64_t offset = 0; are_kept && offset < size_bytes; offset += piece.size()) {
    piece.resize(std::min(size_bytes - offset, abi::kMiB));
    ReadUnstored(name, offset, piece);
    ChangeStoredFile(RecordKind::kWrite, name, offset, piece);
  }
  if (!RemoveFile(NoteOn(name))) ResizeFile(NoteOn(name), 0);
}

void MoveUnstored(std::string_view from, std::string_view to) {
  if (CountUnstored(from) != 0) RenameFile(NoteOn(from), NoteOn(to));
}

}  // namespace tine::guest
