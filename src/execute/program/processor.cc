#include "execute/program/processor.h"

#include <cpuid.h>

#include <array>
#include <bit>

namespace tine {
namespace {

// libgcc reports no features for a vendor that it does not know, and glibc asks an AMD fewer questions than an Intel.
constexpr CpuidAnswer Vendor(std::uint32_t last_leaf) {
  return {last_leaf, signature_AMD_ebx, signature_AMD_ecx, signature_AMD_edx};
}

constexpr std::uint32_t kFamily17h = 0x0080'0f00;
constexpr std::uint32_t kLineBytes = 64;
constexpr std::uint32_t kLastExtendedLeaf = 0x8000'0008;

constexpr CpuidAnswer kFeatures = {
    .eax = kFamily17h,
    .ebx = 1 << 16 | kLineBytes / 8 << 8,  // One processor, whose id is 0.
    .ecx = bit_SSE3 | bit_SSSE3 | bit_FMA | bit_CMPXCHG16B | bit_SSE41 | bit_SSE42 | bit_MOVBE | bit_POPCNT |
           bit_XSAVE | bit_OSXSAVE | bit_AVX | bit_F16C,
    .edx = bit_FPU | bit_CX8 | bit_CMOV | bit_CLFSH | bit_MMX | bit_FXSR | bit_SSE | bit_SSE2};

constexpr std::uint32_t kSyscallBit = 1 << 11;
constexpr std::uint32_t kLegacyStateBytes = 576;
constexpr std::uint32_t kAvxStateBytes = 256;

constexpr std::uint32_t kLevel1 = 32 << 24 | 8 << 16 | 1 << 8 | kLineBytes;   // 32 KiB, 8 ways.
constexpr std::uint32_t kLevel2 = 512 << 16 | 6 << 12 | 1 << 8 | kLineBytes;  // 512 KiB, 8 ways.
constexpr std::uint32_t kLevel3 = 16 << 18 | 8 << 12 | 1 << 8 | kLineBytes;   // 8 MiB, 16 ways.

constexpr auto kBrand = std::bit_cast<std::array<CpuidAnswer, 3>>(std::array<char, 48>{"Tine x86-64-v3"});

CpuidAnswer StateLayout(std::uint32_t subleaf) {
  constexpr std::uint32_t kTotalBytes = kLegacyStateBytes + kAvxStateBytes;
  if (subleaf == 0) return {kEnabledStateComponents, kTotalBytes, kTotalBytes};
  if (subleaf == 2) return {kAvxStateBytes, kLegacyStateBytes};
  return {};
}

}  // namespace

CpuidAnswer AnswerCpuid(std::uint32_t leaf, std::uint32_t subleaf) {
  switch (leaf) {
    case 0:
      return Vendor(0xd);
    case 1:
      return kFeatures;
    case 7:
      return subleaf == 0 ? CpuidAnswer{.ebx = bit_BMI | bit_AVX2 | bit_BMI2} : CpuidAnswer{};
    case 0xd:
      return StateLayout(subleaf);
    case 0x8000'0000:
      return Vendor(kLastExtendedLeaf);
    case 0x8000'0001:
      return {.eax = kFamily17h, .ecx = bit_LAHF_LM | bit_LZCNT, .edx = kSyscallBit | bit_LM};
    case 0x8000'0002:
    case 0x8000'0003:
    case 0x8000'0004:
      return kBrand[leaf - 0x8000'0002];
    case 0x8000'0005:
      return {.ecx = kLevel1, .edx = kLevel1};
    case 0x8000'0006:
      return {.ecx = kLevel2, .edx = kLevel3};
    case kLastExtendedLeaf:
      return {.eax = 48 << 8 | 48};  // Address widths.
    default:
      return {};
  }
}

}  // namespace tine
