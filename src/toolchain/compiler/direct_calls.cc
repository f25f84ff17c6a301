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
// What comes before the `syscall` in read, and in syscall: `mov 8(%rsp), %edi; xor %eax, %eax`, and `mov 8(%rsp), %r9`.
constexpr std::string_view kOtherPreludes[] = {"\x8b\x7c\x24\x08\x31\xc0", "\x4c\x8b\x4c\x24\x08"};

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

// The offsets of the instructions just before each `syscall`, where those can be moved and leave room for a jump.
std::vector<abi::Range> FindPreludes(ByteView code) {
  std::vector<abi::Range> preludes;
  std::vector<std::size_t> targets;
  if (!AsText(code).contains(kSyscall)) return preludes;
  for (std::size_t at = 0; at < code.size();) {
    const std::string_view rest = AsText(code).substr(at);
    std::size_t size = code[at] == kMoveToEax ? std::min(kLongBytes, rest.size()) : 0;
    for (const std::string_view other : kOtherPreludes) size = rest.starts_with(other) ? other.size() : size;
    if (size != 0 && rest.substr(size).starts_with(kSyscall)) preludes.push_back({at, at + size});
    const Instruction instruction = Instruction::Decode(code.subspan(at));
    at += instruction.length;
    if (instruction.target_distance) targets.push_back(at + *instruction.target_distance);
  }
  std::erase_if(preludes, [&](abi::Range prelude) {
    return std::ranges::any_of(targets, [&](std::size_t at) { return at != prelude.begin && prelude.Contains(at); });
  });
  return preludes;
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
      for (const abi::Range prelude : FindPreludes(code)) {
        if (detours.end() + prelude.size() + 2 * kLongBytes > room->range.end) break;
        Code site = {section.range.begin + prelude.begin};
        site.JumpTo(detours.end());
        Append(detours.bytes, code.subspan(prelude.begin, prelude.size()));
        detours.Add(kMoveToEcx, section.range.begin + prelude.end + kSyscall.size());
        detours.JumpTo(room->range.begin);
        TRY(write(site));
      }
    }
    TRY(write(detours));
  }
  return {};
}

}  // namespace tine
