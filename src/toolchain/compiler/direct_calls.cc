#include "toolchain/compiler/direct_calls.h"

#include <fcntl.h>

#include <algorithm>

#include "abi/direct_calls.h"
#include "base/fd.h"
#include "execute/program/instruction.h"

namespace tine {
namespace {

using abi::Address;

constexpr std::string_view kSyscall = "\x0f\x05";
// Each is followed by 32 bits.
constexpr std::uint8_t kMoveToEax = 0xb8, kMoveToEcx = 0xb9, kJump = 0xe9;
constexpr std::size_t kLongBytes = 5;
constexpr std::size_t kDetourBytes = 3 * kLongBytes;

// Code that is being written at `begin`.
struct Code {
  Address begin = 0;
  Bytes bytes;

  Address end() const { return begin + bytes.size(); }
  void Add(std::uint8_t opcode, std::uint64_t operand) {
    bytes.push_back(opcode);
    Append(bytes, BytesOf(static_cast<std::uint32_t>(operand)));
  }
  void JumpTo(Address target) { Add(kJump, target - (end() + kLongBytes)); }
};

// The offset of each `mov $NUMBER, %eax` that a `syscall` follows.
std::vector<std::size_t> FindCalls(ByteView code) {
  std::vector<std::size_t> calls;
  const std::size_t last = AsText(code).rfind(kSyscall);
  if (last == std::string_view::npos) return calls;
  for (std::size_t at = 0; at + kLongBytes <= last; at += Instruction::Decode(code.subspan(at)).length) {
    if (code[at] == kMoveToEax && AsText(code).substr(at + kLongBytes).starts_with(kSyscall)) calls.push_back(at);
  }
  return calls;
}

}  // namespace

Result<> LinkSystemCallsDirectly(const std::filesystem::path& program, const ElfFile& elf,
                                 std::span<const LinkedSection> sections) {
  const auto room = std::ranges::find(sections, abi::kDetoursSection, &LinkedSection::name);
  if (room == sections.end()) return {};
  const Fd file = TRY(Fd::Open(program, O_WRONLY));
  for (const auto& [header, bytes] : elf.loads) {
    const abi::Range segment = {header.p_vaddr, header.p_vaddr + bytes.size()};
    if (!segment.Contains(room->range.begin)) continue;
    const auto write = [&](const Code& code) {
      return file.WriteAt(header.p_offset + (code.begin - segment.begin), code.bytes);
    };
    Code detours = {room->range.begin + abi::kDetoursOffset};
    for (const LinkedSection& section : sections) {
      if (!segment.Contains(section.range.begin) || !section.file.starts_with(TINE_LIBC "(")) continue;
      const ByteView code = bytes.subspan(section.range.begin - segment.begin, section.range.size());
      for (const std::size_t at : FindCalls(code)) {
        if (detours.end() + kDetourBytes > room->range.end) break;
        Code site = {section.range.begin + at};
        site.JumpTo(detours.end());
        Append(detours.bytes, code.subspan(at, kLongBytes));
        detours.Add(kMoveToEcx, site.end() + kSyscall.size());
        detours.JumpTo(room->range.begin);
        TRY(write(site));
      }
    }
    TRY(write(detours));
  }
  return {};
}

}  // namespace tine
