#pragma once

#include <cstring>
#include <map>
#include <optional>

#include "execute/command/command_debugger.h"

namespace tine {

// The process of a stopped command that its kernel is attached to. See abi::command::Request for what each call means.
// An error is that of the run; what the kernel refuses is false, or nothing.
class AttachedProcess {
 public:
  using Kind = abi::command::Request::Kind;
  using Registers = abi::command::ThreadRegisters;

  explicit AttachedProcess(StoppedCommand& command) : command_(command) {}

  // For a request that is answered with yes or no.
  Result<bool> Do(const abi::command::Request& request, ByteView following = {}) const;

  // Their names, by id.
  Result<std::map<std::uint32_t, std::string>> ListThreads() const;
  Result<std::optional<Registers>> ReadRegisters(std::uint32_t thread) const;

  // Up to the first byte that the process could not read itself.
  Result<Bytes> ReadSome(std::uint64_t address, std::uint64_t size) const;
  template <class T>
  Result<std::optional<T>> Read(std::uint64_t address) const {
    return As<T>(TRY(ReadSome(address, sizeof(T))));
  }
  Result<std::string> ReadPath(std::uint64_t address) const;

  Result<Bytes> ReadAuxiliaryVector() const { return command_.Ask({.kind = Kind::kReadAuxiliaryVector}, {}); }
  // Zero if it has none of that type.
  Result<std::uint64_t> FindAuxiliaryValue(std::uint64_t type) const;
  Result<std::string> NameMappedFile(std::uint64_t address) const;
  Result<std::string> NameProgram() const { return NameMappedFile(0); }
  // Empty at its end, or if there is no such file.
  Result<Bytes> ReadSomeOfFile(std::string_view path, std::uint64_t offset) const;

 private:
  template <class T>
  static std::optional<T> As(ByteView bytes) {
    if (bytes.size() != sizeof(T)) return std::nullopt;
    T value;
    std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

  StoppedCommand& command_;
};

}  // namespace tine
