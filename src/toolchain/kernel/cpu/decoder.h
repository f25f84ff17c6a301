// The length and kind of an x86-64 instruction, and enough of its parts to copy it or to answer it in software.
// Debian has Zydis only as a shared library, which the kernel cannot load. fuzz/kernel_decoder.cc compares the two.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace tine::kernel {

struct DecodedInstruction {
  enum class Kind : std::uint8_t {
    kPlain,  // It does the same on every processor, even if that is to fault.
    kJumpIf,
    kLoop,  // Or `jrcxz`.
    kJump,
    kCall,
    kReturn,
    kIndirectJump,
    kIndirectCall,

    // The kernel answers these, and all that follow.
    kSystemCall,
    kPause,
    kCpuid,
    kXgetbv,
    kRdtsc,
    kRdtscp,
    kRandom,
    kXsave,
    kXrstor,
    kFxsave,
    kFxrstor,
    kStoreX87Environment,
    kPushFlags,
    kPopFlags,
    kApproximation,
    kTranscendental,

    kBreakpoint,  // SIGTRAP.
    kUndefined,   // SIGILL.
    kPrivileged,  // SIGSEGV.
    kCutShort,    // It goes on past the bytes that were given. Only the kind is set.
    k32Bit,       // These two fail the test.
    kRefused,     // It is beyond x86-64-v3, or shows the processor.
  };
  enum class Prefix : std::uint8_t { kNone, k66, kF3, kF2 };  // The one that picks among SIMD instructions.
  static constexpr std::size_t kMostBytes = 15;
  static constexpr std::uint8_t kRexB = 1, kRexX = 2, kRexR = 4, kRexW = 8;

  bool has_memory_operand() const { return modrm_at != 0 && modrm < 0xc0; }
  bool is_relative_to_rip() const { return modrm_at != 0 && (modrm & 0xc7) == 5; }
  int reg() const { return (modrm >> 3 & 7) | ((rex & kRexR) != 0 ? 8 : 0); }
  int rm() const { return (modrm & 7) | ((rex & kRexB) != 0 ? 8 : 0); }

  std::array<std::uint8_t, 32> bytes{};  // Its own, and some that follow.
  Kind kind = Kind::kPlain;
  std::uint8_t length = 0;
  std::uint8_t map = 0;  // 1 for 0F, 2 for 0F 38, 3 for 0F 3A.
  std::uint8_t opcode = 0;
  std::uint8_t rex = 0;       // The prefix; or the same bits, from a VEX.
  std::uint8_t rex_at = 0;    // Where that prefix is.
  std::uint8_t modrm_at = 0;  // Zero if it has none.
  std::uint8_t modrm = 0;
  std::uint8_t vex_register = 0;
  Prefix prefix = Prefix::kNone;
  bool is_vex = false;
  bool is_256_bits = false;
  bool has_operand_size = false;
  bool has_address_size = false;
  bool has_fs = false;
  bool has_gs = false;  // It is refused, since the kernel has that segment for itself.
  // A plain `shld` or `shrd` of 16 bits by %cl, whose result is defined only for a count up to 16.
  bool needs_check_of_count = false;
  std::int32_t displacement = 0;
  std::int32_t immediate = 0;  // If it has 1, 2 or 4 bytes.
};

DecodedInstruction Decode(std::span<const std::uint8_t> code);

}  // namespace tine::kernel
