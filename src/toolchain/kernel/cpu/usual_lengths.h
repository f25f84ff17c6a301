#pragma once

#include "toolchain/kernel/cpu/decoder.h"

namespace tine::kernel {

// Remembers what Decode has said of the commonest instructions, so that a sweep need only look up their lengths. Those
// are plain or branches, and have no prefix but REX. Their length and kind follow from REX.W, the opcode and the next
// byte; but for a SIB byte that has no base, which adds four bytes.
class UsualLengths {
 public:
  // Zero if it must be decoded. `code` has at least kLookedAtBytes.
  std::size_t Of(const std::uint8_t* code) {
    const std::size_t rex_bytes = (code[0] & 0xf0) == 0x40 ? 1 : 0;
    const std::size_t is_wide = rex_bytes & code[0] >> 3;
    const std::size_t is_escaped = code[rex_bytes] == 0x0f ? 1 : 0;
    const std::uint8_t* const opcode = code + rex_bytes + is_escaped;
    std::uint8_t& known = known_[is_wide << 17 | is_escaped << 16 | opcode[0] << 8 | opcode[1]];
    const std::size_t without_base = (opcode[2] & 7) == 5 ? 4 : 0;
    if (known == 0) known = Learn(code, rex_bytes, without_base);
    if (known == kUnusual) return 0;
    return rex_bytes + (known & kLength) + ((known & kMayLackBase) != 0 ? without_base : 0);
  }

  static constexpr std::size_t kLookedAtBytes = 16;

 private:
  static constexpr std::uint8_t kLength = 15, kMayLackBase = 16, kUnusual = 255;

  static std::uint8_t Learn(const std::uint8_t* code, std::size_t rex_bytes, std::size_t without_base) {
    const DecodedInstruction decoded = Decode({code, kLookedAtBytes});
    if (decoded.kind >= DecodedInstruction::Kind::kSystemCall || IsPrefix(code[rex_bytes]) || decoded.is_vex ||
        decoded.map > 1) {
      return kUnusual;
    }
    const bool may_lack_base = decoded.modrm_at != 0 && (decoded.modrm & 0xc7) == 4;
    return decoded.length - rex_bytes + (may_lack_base ? kMayLackBase - without_base : 0);
  }

  static bool IsPrefix(std::uint8_t byte) {
    return (byte & 0xf0) == 0x40 || (byte & 0xe7) == 0x26 || (byte & 0xfc) == 0x64 || (byte & 0xfc) == 0xf0;
  }

  std::array<std::uint8_t, 1 << 18> known_{};  // Without REX. Zero until it has been met.
};

}  // namespace tine::kernel
