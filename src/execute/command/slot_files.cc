#include "execute/command/slot_files.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

namespace tine {
namespace {

using namespace abi::command;

std::uint64_t SlotOf(std::uint64_t offset) { return offset / kMostFileBytes; }
std::uint64_t InSlot(std::uint64_t offset) { return offset % kMostFileBytes; }
std::uint64_t PieceOf(std::uint64_t offset) { return InSlot(offset) / kPieceBytes; }

}  // namespace

bool SlotFiles::CanBePiece(std::uint64_t offset) const {
  return host_.long_files() != nullptr && offset % kPieceBytes == 0 && offset < kSharedFileBytes;
}

bool SlotFiles::IsStored(std::uint64_t offset) const {
  const auto file = stored_.find(SlotOf(offset));
  return file != stored_.end() && PieceOf(offset) < file->second.size() && file->second[PieceOf(offset)] != 0;
}

std::uint64_t SlotFiles::StoredBytes() const {
  std::uint64_t bytes = 0;
  for (const auto& pieces : stored_ | std::views::values) bytes += pieces.size() * kPieceBytes;
  return bytes;
}

Result<> SlotFiles::WriteBack(std::uint64_t offset, std::uint64_t size) {
  piece_.resize(size);
  old_piece_.resize(size);
  TRY(shared_file_.ReadAt(offset, piece_));
  TRY(host_.long_files()->Read(SlotOf(offset), InSlot(offset), old_piece_));
  return piece_ == old_piece_ ? Result<>() : host_.long_files()->Write(SlotOf(offset), InSlot(offset), piece_);
}

Result<bool> SlotFiles::Store(std::uint64_t offset) {
  if (!CanBePiece(offset) || IsStored(offset)) return false;
  TRY(WriteBack(offset, kPieceBytes));
  std::vector<std::uint8_t>& pieces = stored_[SlotOf(offset)];
  pieces.resize(std::max(pieces.size(), PieceOf(offset) + 1));
  pieces[PieceOf(offset)] = 1;
  if (fallocate(shared_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                kPieceBytes) != 0) {
    return FailWithErrno("cannot free the memory of a command's file");
  }
  return true;
}

Result<bool> SlotFiles::Fetch(std::uint64_t offset) {
  if (!CanBePiece(offset) || !IsStored(offset)) return false;
  piece_.resize(kPieceBytes);
  TRY(host_.long_files()->Read(SlotOf(offset), InSlot(offset), piece_));
  TRY(shared_file_.WriteAt(offset, piece_));
  stored_[SlotOf(offset)][PieceOf(offset)] = 0;
  return true;
}

Result<bool> SlotFiles::ForgetFrom(std::uint64_t offset) {
  if (!CanBePiece(offset)) return false;
  const auto file = stored_.find(SlotOf(offset));
  if (file == stored_.end()) return true;
  file->second.resize(std::min(file->second.size(), PieceOf(offset)));
  if (!file->second.empty()) return true;
  stored_.erase(file);
  TRY(host_.long_files()->Remove(SlotOf(offset)));
  return true;
}

Result<> SlotFiles::Deliver(const std::map<std::string, Output>& outputs, const std::function<Result<>()>& check) {
  std::map<std::uint64_t, std::size_t> names_left;  // A file may have several.
  for (const Output& output : outputs | std::views::values) ++names_left[SlotOf(output.offset)];
  for (const auto& [name, output] : outputs) {
    const std::uint64_t slot = SlotOf(output.offset);
    const bool can_move = --names_left[slot] == 0 && stored_.contains(slot) && InSlot(output.offset) == 0;
    TRY(can_move ? Move(name, output, check) : Copy(name, output, check));
  }
  for (const std::uint64_t slot : std::exchange(stored_, {}) | std::views::keys) TRY(host_.long_files()->Remove(slot));
  return {};
}

Result<> SlotFiles::Copy(const std::string& name, const Output& output, const std::function<Result<>()>& check) {
  TRY(host_.StartOutput(name, output.size));
  for (std::uint64_t at = output.offset, end = at + output.size; at < end; at += piece_.size()) {
    TRY(check());
    piece_.resize(std::min(kPieceBytes, end - at));
    TRY(IsStored(at) ? host_.long_files()->Read(SlotOf(at), InSlot(at), piece_) : shared_file_.ReadAt(at, piece_));
    TRY(host_.AddToOutput(piece_));
  }
  return {};
}

Result<> SlotFiles::Move(const std::string& name, const Output& output, const std::function<Result<>()>& check) {
  for (std::uint64_t at = output.offset, end = at + output.size; at < end; at += kPieceBytes) {
    TRY(check());
    if (!IsStored(at)) TRY(WriteBack(at, std::min(kPieceBytes, end - at)));
  }
  stored_.erase(SlotOf(output.offset));
  return host_.long_files()->MakeOutput(SlotOf(output.offset), name, output.size);
}

}  // namespace tine
