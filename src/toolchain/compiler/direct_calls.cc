#include "toolchain/compiler/direct_calls.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "abi/direct_calls.h"
#include "base/fd.h"
#include "execute/program/instruction.h"
#include "execute/program/processor.h"

namespace tine {
namespace {

using abi::Address;

constexpr std::string_view kSyscall = "\x0f\x05", kCpuid = "\x0f\xa2";
// Each is followed by 32 bits.
constexpr std::uint8_t kMoveToEax = 0xb8, kMoveToEcx = 0xb9, kMoveToEdx = 0xba, kMoveToEbx = 0xbb, kJump = 0xe9;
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

// The offsets of the instructions just before each `slow` one, where those can be moved and leave room for a jump.
std::vector<abi::Range> FindPreludes(ByteView code, std::string_view slow) {
  std::vector<abi::Range> preludes;
  std::vector<std::size_t> targets;
  if (!AsText(code).contains(slow)) return preludes;
  for (std::size_t at = 0; at < code.size();) {
    const std::string_view rest = AsText(code).substr(at);
    std::size_t size = code[at] == kMoveToEax ? std::min(kLongBytes, rest.size()) : 0;
    for (const std::string_view other : kOtherPreludes) size = rest.starts_with(other) ? other.size() : size;
    if (size != 0 && rest.substr(size).starts_with(slow)) preludes.push_back({at, at + size});
    const Instruction instruction = Instruction::Decode(code.subspan(at));
    at += instruction.length;
    if (instruction.target_distance) targets.push_back(at + *instruction.target_distance);
  }
  std::erase_if(preludes, [&](abi::Range prelude) {
    return std::ranges::any_of(targets, [&](std::size_t at) { return at != prelude.begin && prelude.Contains(at); });
  });
  return preludes;
}

Code ToRuntime(Address begin, ByteView prelude, Address after, Address entry) {
  Code detour = {begin, ToBytes(prelude)};
  detour.Add(kMoveToEcx, after);
  detour.JumpTo(entry);
  return detour;
}

// Empty unless the prelude settles the answer, whatever is in %ecx.
Code PastCpuid(Address begin, ByteView prelude, Address after) {
  constexpr std::uint32_t kFirstExtendedLeaf = 0x8000'0000;
  Code detour = {begin};
  std::uint32_t leaf = 0;
  std::memcpy(&leaf, &prelude[1], sizeof leaf);
  if (prelude[0] != kMoveToEax || (leaf > 1 && leaf < kFirstExtendedLeaf)) return detour;
  const CpuidAnswer answer = AnswerCpuid(leaf, 0);
  detour.Add(kMoveToEax, answer.eax);
  detour.Add(kMoveToEbx, answer.ebx);
  detour.Add(kMoveToEcx, answer.ecx);
  detour.Add(kMoveToEdx, answer.edx);
  detour.JumpTo(after);
  return detour;
}

}  // namespace

Result<> LinkSystemCallsDirectly(const std::filesystem::path& program, const ElfFile& elf,
                                 std::span<const LinkedSection> sections, const std::string& libc) {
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
      if (!segment.Contains(section.range.begin) || !section.file.starts_with(libc + "(")) continue;
      const ByteView code = bytes.subspan(section.range.begin - segment.begin, section.range.size());
      for (const std::string_view slow : {kSyscall, kCpuid}) {
        for (const abi::Range offsets : FindPreludes(code, slow)) {
          const ByteView prelude = code.subspan(offsets.begin, offsets.size());
          const Address after = section.range.begin + offsets.end + slow.size();
          const Code detour = slow == kSyscall ? ToRuntime(detours.end(), prelude, after, room->range.begin)
                                               : PastCpuid(detours.end(), prelude, after);
          if (detour.bytes.empty() || detour.end() > room->range.end) continue;
          Code site = {section.range.begin + offsets.begin};
          site.JumpTo(detour.begin);
          TRY(write(site));
          Append(detours.bytes, detour.bytes);
        }
      }
    }
    TRY(write(detours));
  }
  return {};
}

}  // namespace tine
