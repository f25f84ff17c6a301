#include "toolchain/kernel/cpu/decoder.h"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace tine::kernel {
namespace {

using Kind = DecodedInstruction::Kind;
using Prefix = DecodedInstruction::Prefix;
using enum DecodedInstruction::Kind;

// What follows each opcode of one byte: nothing (.), a ModRM byte (m), an immediate of 1, 2 or 3 bytes, one of the
// operand's size up to 4 bytes (z) or 8 (v), an address (a), or a ModRM byte and an immediate of 1 byte (B) or z (Z).
// The rest are undefined (x), privileged (p) or refused (r). Prefixes never get here.
// clang-format off
constexpr std::string_view kOneByteForms =
    "mmmm1zxxmmmm1zxx" "mmmm1zxxmmmm1zxx" "mmmm1zxxmmmm1zxx" "mmmm1zxxmmmm1zxx"
    "xxxxxxxxxxxxxxxx" "................" "xxxmxxxxzZ1Bpppp" "1111111111111111"
    "BZxBmmmmmmmmmmmm" "..........x....." "aaaa....1z......" "11111111vvvvvvvv"
    "BB2.xxBZ3.2r.1xr" "mmmmxrx.mmmmmmmm" "11111111zzx1pppp" "xrxxp.mm..pp..mm";

// For the other maps, a hex digit for each opcode says with which prefixes x86-64-v3 has it. See Prefix for the bits.
constexpr std::string_view kLegacyPrefixes[3] = {
    "0f000f00000f0f00" "fff33373ffffffff" "0000000033f3ff33" "0f00f00000000000"
    "ffffffffffffffff" "3f553333fff7ffff" "3333333333332237" "f33333310000aa77"
    "ffffffffffffffff" "ffffffffffffffff" "00ffff00000fff1f" "ff0f00ff4fffffff"
    "fff1333fffffffff" "a33333e333333333" "333333e333333333" "833333333333333f",

    "3333333333330000" "2000220200003330" "2222220022220000" "2222220222222222"
    "2200000000000000" "0000000000000000" "0000000000000000" "0000000000000000"
    "0000000000000000" "0000000000000000" "0000000000000000" "0000000000000000"
    "0000000000000000" "0000000000000000" "0000000000000000" "bb00000000000000",

    "0000000022222223" "0000222200000000" "2220000000000000" "0000000000000000"
    "0020000000000000" "0000000000000000" "2222000000000000"};
constexpr std::string_view kVexPrefixes[3] = {
    "0000000000000000" "fff3337300000000" "0000000033c3cc33" "0000000000000000"
    "0000000000000000" "3f553333fff7ffff" "2222222222222226" "e22222210000aa66"
    "0000000000000000" "0000000000000000" "0000000000000010" "0000000000000000"
    "00f0223000000000" "a222222222222222" "222222e222222222" "8222222222222220",

    "2222222222222222" "0002002222202220" "2222220022222222" "2222222222222222"
    "2200022200000000" "0000000022200000" "0000000000000000" "0000000022000000"
    "0000000000002020" "2222002222222222" "0000002222222222" "0000002222222222"
    "0000000000000000" "0000000000000000" "0000000000000000" "00110d8f00000000",

    "2220222022222222" "0000222222000200" "2220000000000000" "0000000022000000"
    "0020002000222000" "0000000000000000" "2222000000000000" "0000000000000000"
    "0000000000000000" "0000000000000000" "0000000000000000" "0000000000000000"
    "0000000000000000" "0000000000000000" "0000000000000000" "8"};
// clang-format on

class Decoder {
 public:
  explicit Decoder(DecodedInstruction& decoded) : decoded_(decoded) {}

  void Run() {
    ReadPrefixes();
    ReadOpcode();
    decoded_.kind = decoded_.map == 0 && !decoded_.is_vex ? ReadOneByteForm() : ReadEscapedForm();
    // With a 16-bit prefix, a branch means different things to Intel and AMD.
    const bool is_branch = decoded_.kind > kPlain && decoded_.kind < kSystemCall;
    if (decoded_.has_gs || (is_branch && is_16_bits())) decoded_.kind = kRefused;
    if (has_lock_ && decoded_.kind != kPlain && decoded_.kind < kBreakpoint) decoded_.kind = kUndefined;
    decoded_.length = at_;
  }

 private:
  std::uint8_t Next() { return decoded_.bytes[at_++]; }
  bool is_wide() const { return (decoded_.rex & DecodedInstruction::kRexW) != 0; }
  bool is_16_bits() const { return decoded_.has_operand_size && !is_wide(); }
  int extension() const { return decoded_.modrm >> 3 & 7; }

  std::int32_t ReadSigned(int size) {
    std::int32_t value = 0;
    std::memcpy(&value, &decoded_.bytes[at_], sizeof value);
    at_ += size;
    return size == 1 ? static_cast<std::int8_t>(value) : size == 2 ? static_cast<std::int16_t>(value) : value;
  }
  void ReadImmediate(int size) { decoded_.immediate = ReadSigned(size); }
  void ReadSizedImmediate() { ReadImmediate(is_16_bits() ? 2 : 4); }

  void ReadPrefixes() {
    for (; at_ < DecodedInstruction::kMostBytes; ++at_) {
      const std::uint8_t byte = decoded_.bytes[at_];
      const bool is_rex = (byte & 0xf0) == 0x40;
      if (byte == 0x66) {
        decoded_.has_operand_size = true;
      } else if (byte == 0x67) {
        decoded_.has_address_size = true;
      } else if (byte == 0xf2 || byte == 0xf3) {
        decoded_.prefix = byte == 0xf2 ? Prefix::kF2 : Prefix::kF3;
      } else if (byte == 0x64 || byte == 0x65) {
        (byte == 0x64 ? decoded_.has_fs : decoded_.has_gs) = true;
      } else if (byte == 0xf0) {
        has_lock_ = true;
      } else if (!is_rex && (byte & 0xe7) != 0x26) {
        break;
      }
      decoded_.rex = is_rex ? byte : 0;  // It counts only if it is the last.
      decoded_.rex_at = at_;
    }
    if (decoded_.prefix == Prefix::kNone && decoded_.has_operand_size) decoded_.prefix = Prefix::k66;
  }

  void ReadOpcode() {
    const std::uint8_t first = Next();
    if (first == 0xc4 || first == 0xc5) {
      const bool follows_prefix = decoded_.rex != 0 || decoded_.prefix != Prefix::kNone;
      decoded_.is_vex = true;
      decoded_.rex_at = at_ - 1;
      std::uint8_t byte = Next();
      decoded_.rex = ~byte >> 5 & (first == 0xc4 ? 7 : DecodedInstruction::kRexR);
      decoded_.map = follows_prefix ? 0 : first == 0xc4 ? byte & 31 : 1;
      if (first == 0xc4 && (byte = Next()) >= 0x80) decoded_.rex |= DecodedInstruction::kRexW;
      decoded_.vex_register = ~byte >> 3 & 15;
      decoded_.is_256_bits = (byte & 4) != 0;
      decoded_.prefix = static_cast<Prefix>(byte & 3);
    } else if (first == 0x62) {
      decoded_.is_vex = is_avx512_ = true;
      decoded_.map = Next() & 7;
      at_ += 2;
    } else if (first == 0x0f) {
      const std::uint8_t second = decoded_.bytes[at_];
      decoded_.map = second == 0x38 ? 2 : second == 0x3a ? 3 : 1;
      if (decoded_.map != 1) ++at_;
    } else {
      --at_;
    }
    decoded_.opcode = Next();
  }

  void ReadModrm() {
    decoded_.modrm_at = at_;
    decoded_.modrm = Next();
    const int mode = decoded_.modrm >> 6;
    if (mode == 3) return;
    const int base = ((decoded_.modrm & 7) == 4 ? Next() : decoded_.modrm) & 7;
    if (mode != 0 || base == 5) decoded_.displacement = ReadSigned(mode == 1 ? 1 : 4);
  }

  Kind ReadOneByteForm() {
    const char form = kOneByteForms[decoded_.opcode];
    if (form == 'x' || form == 'p' || form == 'r')
      return form == 'x' ? kUndefined : form == 'p' ? kPrivileged : kRefused;
    if (form == 'm' || form == 'B' || form == 'Z') ReadModrm();
    const bool is_test = (decoded_.opcode & 0xfe) == 0xf6 && extension() < 2;
    if (form == '1' || form == 'B' || (is_test && decoded_.opcode == 0xf6)) ReadImmediate(1);
    if (form == 'z' || form == 'Z' || (is_test && decoded_.opcode == 0xf7)) ReadSizedImmediate();
    if (form == '2' || form == '3') ReadImmediate(form - '0');
    if (form == 'v') ReadImmediate(is_wide() ? 8 : is_16_bits() ? 2 : 4);
    if (form == 'a') ReadImmediate(decoded_.has_address_size ? 4 : 8);
    return KindOfOneByteForm();
  }

  Kind KindOfOneByteForm() const {
    switch (decoded_.opcode) {
      case 0x70 ... 0x7f:
        return kJumpIf;
      case 0x8c:
      case 0x8e:
      case 0xca:
        return kRefused;
      case 0xe4 ... 0xe7:
        return kPrivileged;
      case 0x8f:
        return extension() == 0 ? kPlain : kRefused;  // AMD's XOP.
      case 0x90:
        return decoded_.prefix == Prefix::kF3 && (decoded_.rex & DecodedInstruction::kRexB) == 0 ? kPause : kPlain;
      case 0x9c:
        return is_16_bits() ? kRefused : kPushFlags;
      case 0x9d:
        return is_16_bits() ? kRefused : kPopFlags;
      case 0xc2 ... 0xc3:
        return kReturn;
      case 0xc6 ... 0xc7:
        return extension() == 0 ? kPlain : kRefused;  // Transactions.
      case 0xcc:
        return kBreakpoint;
      case 0xcd:
        return (decoded_.immediate & 0xff) == 0x80 ? k32Bit : decoded_.immediate == 3 ? kBreakpoint : kPrivileged;
      case 0xd9:
        return KindOfX87();
      case 0xdd:
        return decoded_.has_memory_operand() && extension() == 6 ? kRefused : kPlain;  // `fnsave`.
      case 0xe0 ... 0xe3:
        return kLoop;
      case 0xe8:
        return kCall;
      case 0xe9:
      case 0xeb:
        return kJump;
      case 0xff:
        return std::array{
            kPlain, kPlain, kIndirectCall, k32Bit, kIndirectJump, k32Bit, kPlain, kUndefined}[extension()];
      default:
        return kPlain;
    }
  }

  Kind KindOfX87() const {
    constexpr unsigned kTranscendentalsFromF0 = 0b1100'1010'0000'1111;
    if (decoded_.has_memory_operand())
      return extension() != 6 ? kPlain : decoded_.has_operand_size ? kRefused : kStoreX87Environment;
    return decoded_.modrm >= 0xf0 && (kTranscendentalsFromF0 >> (decoded_.modrm & 15) & 1) != 0 ? kTranscendental
                                                                                                : kPlain;
  }

  bool IsInV3() const {
    if (is_avx512_ || decoded_.map < 1 || decoded_.map > 3) return false;
    const std::string_view table = (decoded_.is_vex ? kVexPrefixes : kLegacyPrefixes)[decoded_.map - 1];
    const char digit = decoded_.opcode < table.size() ? table[decoded_.opcode] : '0';
    return ((digit <= '9' ? digit - '0' : digit - 'a' + 10) >> static_cast<int>(decoded_.prefix) & 1) != 0;
  }

  // The sweep needs the length even of one that is refused.
  Kind ReadEscapedForm() {
    const std::uint8_t opcode = decoded_.opcode;
    if (decoded_.map == 1 && (!decoded_.is_vex || opcode == 0x77)) {
      switch (opcode) {
        case 0x06 ... 0x09:
        case 0x0e:
        case 0x30:
        case 0x32 ... 0x33:
        case 0x35 ... 0x37:
        case 0xa0 ... 0xa1:
        case 0xa8 ... 0xaa:
          return kRefused;
        case 0x05:
          return kSystemCall;
        case 0x0b:
          return kUndefined;
        case 0x31:
          return kRdtsc;
        case 0x34:
          return k32Bit;
        case 0x77:
          return IsInV3() ? kPlain : kRefused;
        case 0x80 ... 0x8f:
          ReadSizedImmediate();
          return kJumpIf;
        case 0xa2:
          return kCpuid;
        case 0xc8 ... 0xcf:
          return is_16_bits() ? kRefused : kPlain;
        default:
          break;
      }
    }
    ReadModrm();
    const bool takes_byte = (opcode & 0xfc) == 0x70 || opcode == 0xa4 || opcode == 0xac || opcode == 0xba ||
                            opcode == 0xc2 || (opcode >= 0xc4 && opcode <= 0xc6);
    if (decoded_.map == 3 || (decoded_.map == 1 && takes_byte)) ReadImmediate(1);
    return !IsInV3() ? kRefused : decoded_.map == 1 ? KindInMap1() : kPlain;
  }

  Kind KindInMap1() const {
    const bool in_memory = decoded_.has_memory_operand();
    switch (decoded_.opcode) {
      case 0x01:
        if (decoded_.modrm == 0xd0 && decoded_.prefix == Prefix::kNone) return kXgetbv;
        return decoded_.modrm == 0xf9 ? kRdtscp : kRefused;
      case 0x0d:
        return in_memory && extension() != 2 ? kPlain : kRefused;
      case 0xb9:
      case 0xff:
        return kUndefined;
      case 0x52 ... 0x53:
        return kApproximation;
      case 0xa4:
      case 0xac:
        return is_16_bits() && (decoded_.immediate & 31) > 16 ? kRefused : kPlain;  // An undefined result.
      case 0xa5:
      case 0xad:
        decoded_.needs_check_of_count = is_16_bits();
        return kPlain;
      case 0xae:
        if (decoded_.is_vex) return in_memory && (extension() & 6) == 2 ? kPlain : kRefused;
        if (!in_memory) return extension() >= 5 ? kPlain : kRefused;
        return std::array{kFxsave, kFxrstor, kPlain, kPlain, kXsave, kXrstor, kXsave, kPlain}[extension()];
      case 0xc7:
        if (in_memory && extension() == 1) return kPlain;
        if (in_memory) return extension() == 4 && decoded_.prefix == Prefix::kNone ? kXsave : kRefused;
        return extension() >= 6 && decoded_.prefix <= Prefix::k66 ? kRandom : kRefused;
      default:
        return kPlain;
    }
  }

  DecodedInstruction& decoded_;
  std::uint8_t at_ = 0;
  bool has_lock_ = false;
  bool is_avx512_ = false;
};

}  // namespace

DecodedInstruction Decode(std::span<const std::uint8_t> code) {
  DecodedInstruction decoded;
  if (code.size() >= 16) {
    std::memcpy(decoded.bytes.data(), code.data(), 16);
  } else {
    std::ranges::copy(code, decoded.bytes.begin());
  }
  Decoder(decoded).Run();
  if (decoded.length > DecodedInstruction::kMostBytes) decoded.kind = kPrivileged;
  if (decoded.length > code.size() && code.size() < DecodedInstruction::kMostBytes) decoded = {.kind = kCutShort};
  return decoded;
}

}  // namespace tine::kernel
