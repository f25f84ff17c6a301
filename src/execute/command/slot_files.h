#pragma once

#include "execute/command/command.h"

namespace tine {

// The files that a command has written. Each is in a slot of the shared file, but for the pieces that the kernel has
// had stored in the host's LongFiles. See abi::command::kPieceBytes.
class SlotFiles {
 public:
  SlotFiles(const Fd& shared_file, CommandHost& host, StoredPieces stored)
      : shared_file_(shared_file), host_(host), stored_(std::move(stored)) {}

  // As the kernel's messages ask. Each is false if it cannot have meant that.
  Result<bool> Store(std::uint64_t offset);
  Result<bool> Fetch(std::uint64_t offset);
  Result<bool> ForgetFrom(std::uint64_t offset);

  // Once the command has ended. `check` is called often, and its error is returned.
  Result<> Deliver(const std::map<std::string, abi::command::Output>& outputs, const std::function<Result<>()>& check);

  const StoredPieces& stored() const { return stored_; }
  std::uint64_t StoredBytes() const;

 private:
  bool CanBePiece(std::uint64_t offset) const;
  bool IsStored(std::uint64_t offset) const;
  // From the shared file to the long file, where they differ.
  Result<> WriteBack(std::uint64_t offset, std::uint64_t size);
  Result<> Copy(const std::string& name, const abi::command::Output& output, const std::function<Result<>()>& check);
  Result<> Move(const std::string& name, const abi::command::Output& output, const std::function<Result<>()>& check);

  const Fd& shared_file_;
  CommandHost& host_;
  StoredPieces stored_;
  Bytes piece_, old_piece_;
};

}  // namespace tine
