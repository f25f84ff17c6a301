#include "toolchain/kernel/cpu/emulation.h"

#include <xmmintrin.h>
#include <bit>
#include <cstring>
#include "execute/program/processor.h"
#include "toolchain/kernel/core/clock.h"
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/cpu/x87.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

using Kind = DecodedInstruction::Kind;
using Access = std::expected<void, Address>;

constexpr Nanoseconds kTimePerReading = 32;

// ld.so times the start of every program, and tells nobody.
bool IsInInterpreter(Address pc) {
  const Region* const region = ThisSpace().Find(pc);
  return region != nullptr && region->file && region->file == ThisProcess().interpreter;
}
constexpr std::size_t kFxsaveBytes = offsetof(VectorState, unused);

Access Read(Address from, void* to, std::size_t size) {
  if (!CopyFromUser(to, from, size)) return std::unexpected(from + ThisSpace().Reach(from, size, PROT_READ));
  return {};
}

Access Write(Address to, const void* from, std::size_t size) {
  if (!CopyToUser(to, from, size)) return std::unexpected(to + ThisSpace().Reach(to, size, PROT_WRITE));
  return {};
}

class Emulator {
 public:
  Emulator(const DecodedInstruction& instruction, Registers& registers)
      : instruction_(instruction), registers_(registers) {}

  Access Run() {
    switch (instruction_.kind) {
      case Kind::kCpuid: {
        const CpuidAnswer answer = AnswerCpuid(registers_[kRax], registers_[kRcx]);
        registers_[kRbx] = answer.ebx;
        registers_[kRcx] = answer.ecx;
        return SetPair(std::uint64_t{answer.edx} << 32 | answer.eax);
      }
      case Kind::kXgetbv:
        return SetPair(kEnabledStateComponents);
      case Kind::kRdtscp:
        registers_[kRcx] = 0;
        [[fallthrough]];
      case Kind::kRdtsc:
        if (!IsInInterpreter(registers_.rip)) NoteReadingOfClock();
        return SetPair((test_clock.now += kTimePerReading) - test_clock.boot);
      case Kind::kRandom:
        return Draw();
      case Kind::kXsave:
      case Kind::kFxsave:
        return SaveState();
      case Kind::kXrstor:
      case Kind::kFxrstor:
        return RestoreState();
      case Kind::kPushFlags:
        return PushFlags();
      case Kind::kPopFlags:
        return PopFlags();
      case Kind::kApproximation:
        return Approximate();
      case Kind::kStoreX87Environment:
        return StoreX87Environment();
      default:
        RunTranscendental(instruction_.modrm, Vectors());
        return {};
    }
  }

 private:
  Address Operand() const {
    Address address = instruction_.displacement;
    if (instruction_.is_relative_to_rip()) {
      address += registers_.rip + instruction_.length;
    } else if ((instruction_.modrm & 7) != 4) {
      address += registers_[instruction_.rm()];
    } else {
      const std::uint8_t sib = instruction_.bytes[instruction_.modrm_at + 1];
      const int index = (sib >> 3 & 7) | ((instruction_.rex & DecodedInstruction::kRexX) != 0 ? 8 : 0);
      if (index != kRsp) address += registers_[index] << (sib >> 6);
      if ((sib & 7) != 5 || instruction_.modrm >= 0x40) address += registers_[(sib & 7) | (instruction_.rm() & 8)];
    }
    if (instruction_.has_address_size) address = static_cast<std::uint32_t>(address);
    return address + (instruction_.has_fs ? registers_.thread_pointer : 0);
  }

  // With every component spelled out, so that it can be changed.
  VectorState& Vectors() {
    VectorState& vectors = registers_.vectors;
    vectors.Take(VectorState(vectors), VectorState::kAll);
    return vectors;
  }

  Access SetPair(std::uint64_t value) {
    registers_[kRax] = static_cast<std::uint32_t>(value);
    registers_[kRdx] = value >> 32;
    return {};
  }

  Access Draw() {
    std::uint64_t& result = registers_[instruction_.rm()];
    const std::uint64_t value = entropy.Next();
    NoteChance();
    if ((instruction_.rex & DecodedInstruction::kRexW) != 0) {
      result = value;
    } else {
      result = instruction_.has_operand_size ? (result & ~0xffffUL) | (value & 0xffff) : value >> 32;
    }
    registers_.flags = (registers_.flags & Registers::kDirectionFlag) | Registers::kFixedFlags | Registers::kCarryFlag;
    return {};
  }

  bool is_legacy_state() const { return instruction_.kind == Kind::kFxsave || instruction_.kind == Kind::kFxrstor; }
  std::uint64_t WantedComponents() const {
    return is_legacy_state() ? VectorState::kX87 | VectorState::kSse : registers_[kRax] & VectorState::kAll;
  }
  std::size_t StateBytes() const {
    if (is_legacy_state()) return kFxsaveBytes;
    return (WantedComponents() & VectorState::kAvx) != 0 ? sizeof(VectorState) : offsetof(VectorState, upper);
  }
  Access ReadState(VectorState& state) const {
    if (Operand() % (is_legacy_state() ? 16 : 64) != 0) return std::unexpected(0);
    return Read(Operand(), &state, StateBytes());
  }

  Access SaveState() {
    VectorState state;
    TRY(ReadState(state));
    state.Take(registers_.vectors, WantedComponents());
    state.components |= WantedComponents();
    if (instruction_.opcode == 0xc7) {  // `xsavec`, whose compact layout is the same.
      state.components = WantedComponents();
      state.rest_of_header[0] = std::uint64_t{1} << 63 | WantedComponents();
    }
    return Write(Operand(), &state, StateBytes());
  }

  Access RestoreState() {
    VectorState state{.components = VectorState::kAll};
    TRY(ReadState(state));
    registers_.vectors.Take(state, WantedComponents());
    return {};
  }

  // Without the auxiliary carry, which many instructions leave undefined.
  Access PushFlags() {
    const std::uint64_t flags = (registers_.flags & ~std::uint64_t{0x10}) | registers_.inert_flags;
    TRY(Write(registers_[kRsp] - sizeof flags, &flags, sizeof flags));
    registers_[kRsp] -= sizeof flags;
    return {};
  }

  Access PopFlags() {
    std::uint64_t flags = 0;
    TRY(Read(registers_[kRsp], &flags, sizeof flags));
    registers_[kRsp] += sizeof flags;
    registers_.inert_flags = flags & Registers::kInertFlags;
    registers_.flags = (flags & Registers::kUserFlags) | Registers::kFixedFlags;
    return {};
  }

  Access StoreX87Environment() {
    VectorState& vectors = Vectors();
    constexpr std::uint32_t kReserved = 0xffff'0000;
    const std::uint32_t words[7] = {kReserved | vectors.x87_control,
                                    kReserved | vectors.x87_status,
                                    kReserved | X87Tags(vectors),
                                    0,
                                    0,
                                    0,
                                    kReserved};
    TRY(Write(Operand(), words, sizeof words));
    vectors.x87_control |= 0x3f;    // It masks every exception,
    vectors.x87_status &= ~0x8080;  // so none is pending.
    return {};
  }

  // `rcpps`, `rsqrtps` and their kin, exactly rounded.
  Access Approximate() {
    VectorState& vectors = Vectors();
    const bool is_scalar = instruction_.prefix == DecodedInstruction::Prefix::kF3;
    const std::size_t size = is_scalar ? 4 : instruction_.is_256_bits ? 32 : 16;
    std::array source = {vectors.lower[instruction_.rm()], vectors.upper[instruction_.rm()]};
    if (instruction_.has_memory_operand()) {
      if (!is_scalar && !instruction_.is_vex && Operand() % 16 != 0) return std::unexpected(0);
      TRY(Read(Operand(), source.data(), size));
    }
    _mm_setcsr(_MM_MASK_MASK | _MM_FLUSH_ZERO_ON | 0x40);  // These take a denormal for zero.
    for (VectorState::Lane& lane : source) {
      auto value = std::bit_cast<__m128>(lane);
      asm volatile("" : "+x"(value));
      if (instruction_.opcode == 0x52) value = _mm_sqrt_ps(value);
      lane = std::bit_cast<VectorState::Lane>(_mm_div_ps(_mm_set1_ps(1), value));
    }
    const int to = instruction_.reg();
    if (instruction_.is_vex) {
      vectors.lower[to] = vectors.lower[instruction_.vex_register];
      vectors.upper[to] = size == 32 ? source[1] : VectorState::Lane();
      if (size == 32) vectors.components |= VectorState::kAvx;
    }
    std::memcpy(vectors.lower[to].data(), source.data(), std::min<std::size_t>(size, 16));
    return {};
  }

  const DecodedInstruction& instruction_;
  Registers& registers_;
};

}  // namespace

std::expected<void, Address> Emulate(const DecodedInstruction& instruction, Registers& registers) {
  TRY(Emulator(instruction, registers).Run());
  registers.rip += instruction.length;
  return {};
}

}  // namespace tine::kernel
