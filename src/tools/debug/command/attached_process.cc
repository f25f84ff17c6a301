#include "tools/debug/command/attached_process.h"

#include <elf.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <ranges>

namespace tine {

using abi::command::Request;

Result<bool> AttachedProcess::Do(const Request& request, ByteView following) const {
  return !TRY(command_.Ask(request, following.first(std::min(following.size(), Request::kMostBytes)))).empty();
}

Result<std::map<std::uint32_t, std::string>> AttachedProcess::ListThreads() const {
  const Bytes lines = TRY(command_.Ask({.kind = Kind::kListThreads}, {}));
  std::map<std::uint32_t, std::string> threads;
  for (const auto line : std::views::split(AsText(lines), '\n')) {
    std::uint32_t id = 0;
    const char* const space = std::from_chars(line.begin(), line.end(), id).ptr;
    if (id == 0 || space == line.end()) continue;
    std::string& name = threads[id] = std::string(space + 1, line.end());
    std::ranges::replace_if(name, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  }
  return threads;
}

Result<std::optional<AttachedProcess::Registers>> AttachedProcess::ReadRegisters(std::uint32_t thread) const {
  return As<Registers>(TRY(command_.Ask({.kind = Kind::kReadRegisters, .id = thread}, {})));
}

Result<Bytes> AttachedProcess::ReadSome(std::uint64_t address, std::uint64_t size) const {
  Bytes bytes = TRY(command_.Ask({.kind = Kind::kReadMemory, .address = address, .size = size}, {}));
  bytes.resize(std::min(bytes.size(), size));
  return bytes;
}

Result<std::string> AttachedProcess::ReadPath(std::uint64_t address) const {
  const Bytes bytes = TRY(ReadSome(address, PATH_MAX));
  return std::string(bytes.begin(), std::ranges::find(bytes, 0));
}

Result<std::uint64_t> AttachedProcess::FindAuxiliaryValue(std::uint64_t type) const {
  const Bytes vector = TRY(ReadAuxiliaryVector());
  for (ByteView rest = vector; rest.size() >= sizeof(Elf64_auxv_t); rest = rest.subspan(sizeof(Elf64_auxv_t))) {
    const Elf64_auxv_t entry = *As<Elf64_auxv_t>(rest.first(sizeof(Elf64_auxv_t)));
    if (entry.a_type == type) return entry.a_un.a_val;
  }
  return 0;
}

Result<std::string> AttachedProcess::NameMappedFile(std::uint64_t address) const {
  const Bytes path = TRY(command_.Ask({.kind = Kind::kNameMappedFile, .address = address}, {}));
  return std::string(AsText(path).substr(0, PATH_MAX));
}

Result<Bytes> AttachedProcess::ReadSomeOfFile(std::string_view path, std::uint64_t offset) const {
  return command_.Ask({.kind = Kind::kReadFile, .address = offset, .size = Request::kMostBytes},
                      AsBytes(path.substr(0, PATH_MAX)));
}

}  // namespace tine
