#include "execute/program/instruction.h"

#include <Zydis/Zydis.h>

#include <algorithm>

#include "base/check.h"

namespace tine {
namespace {

using Conditions = Instruction::Conditions;
using Flow = Instruction::Flow;
using Kind = Instruction::Kind;

ZydisDecoder MakeDecoder() {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  // These extensions reuse no-ops, and in a sandbox no-ops they remain. The unwinder's `rdssp` relies on that.
  for (const auto mode : {ZYDIS_DECODER_MODE_CET, ZYDIS_DECODER_MODE_MPX, ZYDIS_DECODER_MODE_CLDEMOTE}) {
    ZydisDecoderEnableMode(&decoder, mode, false);
  }
  return decoder;
}

// Tables, since every instruction of every program is looked up in them.
template <std::size_t kMaxKey, class Value>
struct Table {
  constexpr void Set(Value value, std::initializer_list<std::size_t> keys) {
    for (const std::size_t key : keys) values[key] = value;
  }
  std::array<Value, kMaxKey + 1> values{};
};

constexpr auto kInV3 = [] {
  Table<ZYDIS_ISA_SET_MAX_VALUE, bool> table;
  table.Set(true,
            {ZYDIS_ISA_SET_I86,          ZYDIS_ISA_SET_I186,        ZYDIS_ISA_SET_I386,     ZYDIS_ISA_SET_I486,
             ZYDIS_ISA_SET_I486REAL,     ZYDIS_ISA_SET_PENTIUMREAL, ZYDIS_ISA_SET_PPRO,     ZYDIS_ISA_SET_LONGMODE,
             ZYDIS_ISA_SET_CMOV,         ZYDIS_ISA_SET_CMPXCHG16B,  ZYDIS_ISA_SET_LAHF,     ZYDIS_ISA_SET_FAT_NOP,
             ZYDIS_ISA_SET_PREFETCH_NOP, ZYDIS_ISA_SET_PAUSE,       ZYDIS_ISA_SET_CLFSH,    ZYDIS_ISA_SET_X87,
             ZYDIS_ISA_SET_FCMOV,        ZYDIS_ISA_SET_PENTIUMMMX,  ZYDIS_ISA_SET_SSE,      ZYDIS_ISA_SET_SSEMXCSR,
             ZYDIS_ISA_SET_SSE_PREFETCH, ZYDIS_ISA_SET_SSE2,        ZYDIS_ISA_SET_SSE2MMX,  ZYDIS_ISA_SET_SSE3,
             ZYDIS_ISA_SET_SSE3X87,      ZYDIS_ISA_SET_SSSE3,       ZYDIS_ISA_SET_SSSE3MMX, ZYDIS_ISA_SET_SSE4,
             ZYDIS_ISA_SET_SSE42,        ZYDIS_ISA_SET_POPCNT,      ZYDIS_ISA_SET_AVX,      ZYDIS_ISA_SET_AVX2,
             ZYDIS_ISA_SET_AVX2GATHER,   ZYDIS_ISA_SET_BMI1,        ZYDIS_ISA_SET_BMI2,     ZYDIS_ISA_SET_F16C,
             ZYDIS_ISA_SET_FMA,          ZYDIS_ISA_SET_LZCNT,       ZYDIS_ISA_SET_MOVBE});
  return table.values;
}();

// kNative here means only that the mnemonic does not decide.
constexpr auto kKindByMnemonic = [] {
  Table<ZYDIS_MNEMONIC_MAX_VALUE, Kind> table;
  table.Set(Kind::kCpuid, {ZYDIS_MNEMONIC_CPUID});
  table.Set(Kind::kXgetbv, {ZYDIS_MNEMONIC_XGETBV});
  table.Set(Kind::kStoreX87Environment, {ZYDIS_MNEMONIC_FNSTENV});
  table.Set(Kind::kLoadMxcsr, {ZYDIS_MNEMONIC_LDMXCSR, ZYDIS_MNEMONIC_VLDMXCSR});
  table.Set(Kind::kPartialRemainder, {ZYDIS_MNEMONIC_FPREM});
  table.Set(Kind::kNearestPartialRemainder, {ZYDIS_MNEMONIC_FPREM1});
  table.Set(Kind::kClock, {ZYDIS_MNEMONIC_RDTSC, ZYDIS_MNEMONIC_RDTSCP, ZYDIS_MNEMONIC_RDPMC, ZYDIS_MNEMONIC_RDPRU});
  table.Set(Kind::kEntropy, {ZYDIS_MNEMONIC_RDRAND, ZYDIS_MNEMONIC_RDSEED});
  table.Set(Kind::kApproximation,
            {ZYDIS_MNEMONIC_RCPPS, ZYDIS_MNEMONIC_RCPSS, ZYDIS_MNEMONIC_RSQRTPS, ZYDIS_MNEMONIC_RSQRTSS,
             ZYDIS_MNEMONIC_VRCPPS, ZYDIS_MNEMONIC_VRCPSS, ZYDIS_MNEMONIC_VRSQRTPS, ZYDIS_MNEMONIC_VRSQRTSS});
  table.Set(Kind::kTranscendental,
            {ZYDIS_MNEMONIC_F2XM1, ZYDIS_MNEMONIC_FYL2X, ZYDIS_MNEMONIC_FYL2XP1, ZYDIS_MNEMONIC_FSIN,
             ZYDIS_MNEMONIC_FCOS, ZYDIS_MNEMONIC_FSINCOS, ZYDIS_MNEMONIC_FPTAN, ZYDIS_MNEMONIC_FPATAN});
  table.Set(Kind::kProcessorState,
            {ZYDIS_MNEMONIC_RDPID, ZYDIS_MNEMONIC_FNSAVE, ZYDIS_MNEMONIC_FXSAVE, ZYDIS_MNEMONIC_FXSAVE64,
             ZYDIS_MNEMONIC_FXRSTOR, ZYDIS_MNEMONIC_FXRSTOR64, ZYDIS_MNEMONIC_PUSHF, ZYDIS_MNEMONIC_PUSHFQ,
             ZYDIS_MNEMONIC_POPF, ZYDIS_MNEMONIC_POPFQ, ZYDIS_MNEMONIC_LAHF});
  // Which NaN comes out of these is left to the processor.
  table.Set(Kind::kProcessorState,
            {ZYDIS_MNEMONIC_DPPS, ZYDIS_MNEMONIC_DPPD, ZYDIS_MNEMONIC_VDPPS, ZYDIS_MNEMONIC_VDPPD});
  table.Set(Kind::kBeyondV3, {ZYDIS_MNEMONIC_VPCLMULQDQ});  // Zydis files it under AVX.
  table.Set(Kind::kIllegal, {ZYDIS_MNEMONIC_HLT, ZYDIS_MNEMONIC_CLI, ZYDIS_MNEMONIC_STI, ZYDIS_MNEMONIC_INT,
                             ZYDIS_MNEMONIC_INT1, ZYDIS_MNEMONIC_IRET, ZYDIS_MNEMONIC_IRETD, ZYDIS_MNEMONIC_IRETQ,
                             ZYDIS_MNEMONIC_SYSENTER, ZYDIS_MNEMONIC_UD0});
  return table.values;
}();

constexpr auto kKindByCategory = [] {
  Table<ZYDIS_CATEGORY_MAX_VALUE, Kind> table;
  table.Set(Kind::kBranch, {ZYDIS_CATEGORY_CALL, ZYDIS_CATEGORY_RET, ZYDIS_CATEGORY_COND_BR, ZYDIS_CATEGORY_UNCOND_BR});
  table.Set(Kind::kProcessorState, {ZYDIS_CATEGORY_SYSTEM, ZYDIS_CATEGORY_SEGOP, ZYDIS_CATEGORY_RDWRFSGS,
                                    ZYDIS_CATEGORY_PKU, ZYDIS_CATEGORY_XSAVE, ZYDIS_CATEGORY_XSAVEOPT});
  table.Set(Kind::kIllegal, {ZYDIS_CATEGORY_IO, ZYDIS_CATEGORY_IOSTRINGOP, ZYDIS_CATEGORY_SYSRET});
  return table.values;
}();

// The forms of `mov`, `push` and `pop` that name a segment, control or debug register.
bool MovesSystemRegister(const ZydisDecodedInstruction& decoded) {
  if (decoded.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY) return false;
  const std::uint8_t opcode = decoded.opcode;
  if (decoded.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT) return opcode == 0x8c || opcode == 0x8e;
  return decoded.opcode_map == ZYDIS_OPCODE_MAP_0F && ((opcode & 0xfc) == 0x20 || (opcode & 0xf6) == 0xa0);
}

// With a 16-bit prefix, a branch means different things to Intel and AMD, and these others have undefined results or
// another layout.
bool IsOddIn16Bits(const ZydisDecodedInstruction& decoded, Kind kind) {
  if ((decoded.attributes & ZYDIS_ATTRIB_HAS_OPERANDSIZE) == 0 || decoded.raw.rex.W != 0) return false;
  return kind == Kind::kBranch || kind == Kind::kStoreX87Environment || decoded.mnemonic == ZYDIS_MNEMONIC_BSWAP ||
         decoded.mnemonic == ZYDIS_MNEMONIC_SHLD || decoded.mnemonic == ZYDIS_MNEMONIC_SHRD;
}

Kind Classify(const ZydisDecodedInstruction& decoded) {
  Kind kind = kKindByMnemonic[decoded.mnemonic];
  if (kind == Kind::kNative) kind = kKindByCategory[decoded.meta.category];
  if (kind <= Kind::kBranch && !kInV3[decoded.meta.isa_set]) return Kind::kBeyondV3;
  if (decoded.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR) return Kind::kIllegal;
  if (MovesSystemRegister(decoded) || IsOddIn16Bits(decoded, kind)) return Kind::kProcessorState;
  return kind;
}

constexpr FlagSet Testable(ZydisAccessedFlagsMask flags) {
  FlagSet set = 0;
  for (const auto flag : {ZYDIS_CPUFLAG_CF, ZYDIS_CPUFLAG_PF, ZYDIS_CPUFLAG_ZF, ZYDIS_CPUFLAG_SF, ZYDIS_CPUFLAG_OF}) {
    set = set << 1 | ((flags & flag) != 0 ? 1 : 0);
  }
  return set;
}

void DescribeFlags(const ZydisDecodedInstruction& decoded, Instruction& instruction) {
  if (decoded.cpu_flags == nullptr || decoded.meta.category == ZYDIS_CATEGORY_SYSCALL) return;
  const ZydisAccessedFlags& flags = *decoded.cpu_flags;
  instruction.flags_read = Testable(flags.tested);
  instruction.flags_undefined = Testable(flags.undefined);
  instruction.flags_replaced = Testable(flags.modified | flags.set_0 | flags.set_1 | flags.undefined);

  // With a count of zero, which a register may hold, these leave every flag as it was.
  if (decoded.meta.category == ZYDIS_CATEGORY_STRINGOP && decoded.raw.prefix_count > 0) instruction.flags_replaced = 0;
  if (decoded.meta.category != ZYDIS_CATEGORY_SHIFT && decoded.meta.category != ZYDIS_CATEGORY_ROTATE) return;
  const bool by_one = decoded.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT && (decoded.opcode & 0xfe) == 0xd0;
  if (by_one) return;
  const std::uint64_t count = decoded.raw.imm[0].value.u & (decoded.operand_width == 64 ? 63 : 31);
  const bool known = decoded.raw.imm[0].size > 0;
  if (count == 0) instruction.flags_replaced = 0;
  if (decoded.operand_width < 32 && (!known || count >= decoded.operand_width)) {
    instruction.flags_undefined |= Testable(ZYDIS_CPUFLAG_CF);
  }
}

Flow FlowOf(const ZydisDecodedInstruction& decoded) {
  switch (decoded.meta.category) {
    case ZYDIS_CATEGORY_CALL:
      return Flow::kCall;
    case ZYDIS_CATEGORY_RET:
      return Flow::kReturn;
    case ZYDIS_CATEGORY_COND_BR:
      return Flow::kConditionalJump;
    case ZYDIS_CATEGORY_UNCOND_BR:
      return decoded.raw.imm[0].is_relative != 0 ? Flow::kJump : Flow::kIndirectJump;
    default:
      const bool traps = decoded.mnemonic == ZYDIS_MNEMONIC_UD1 || decoded.mnemonic == ZYDIS_MNEMONIC_UD2 ||
                         decoded.mnemonic == ZYDIS_MNEMONIC_INT3;
      return traps ? Flow::kStop : Flow::kOnward;
  }
}

std::optional<std::int64_t> TargetDistance(const ZydisDecodedInstruction& decoded, Kind kind) {
  if (kind == Kind::kBranch && decoded.raw.imm[0].is_relative != 0) return decoded.raw.imm[0].value.s;
  const bool from_next_instruction = decoded.raw.modrm.mod == 0 && decoded.raw.modrm.rm == 5;
  if (decoded.mnemonic == ZYDIS_MNEMONIC_LEA && from_next_instruction) return decoded.raw.disp.value;
  return std::nullopt;
}

void DescribeAddresses(const ZydisDecodedInstruction& decoded, Instruction& instruction) {
  const ZydisDecodedInstructionRaw& raw = decoded.raw;
  if (raw.imm[0].size >= 32 && raw.imm[0].is_relative == 0) instruction.constants[0] = raw.imm[0].value.u;
  const bool has_segment = (decoded.attributes & (ZYDIS_ATTRIB_HAS_SEGMENT_FS | ZYDIS_ATTRIB_HAS_SEGMENT_GS)) != 0;
  if (raw.disp.size < 32 || has_segment || instruction.is_padding || instruction.target_distance) return;
  const bool only_names = decoded.mnemonic == ZYDIS_MNEMONIC_LEA || decoded.meta.category == ZYDIS_CATEGORY_PREFETCH;
  if (raw.modrm.mod == 0 && raw.modrm.rm == 5) {
    if (!only_names) instruction.operand_distance = raw.disp.value;
  } else if (raw.modrm.mod == 0 && !only_names) {
    instruction.operand_address = raw.disp.value;
  } else {
    instruction.constants[1] = raw.disp.value;
  }
}

bool IsUnlikely(const ZydisDecodedInstruction& decoded, Kind kind) {
  if (kind == Kind::kIllegal) return true;
  if (decoded.opcode_map != ZYDIS_OPCODE_MAP_DEFAULT || decoded.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY) {
    return false;
  }
  const std::uint8_t opcode = decoded.opcode;
  const bool is_zeros = opcode == 0 && decoded.raw.modrm.mod == 0;
  const bool has_whole_address = (opcode & 0xfc) == 0xa0;
  // `ret $n`, `enter`, `xlat`, `loopne` and `loope`.
  constexpr std::uint8_t kRare[] = {0xc2, 0xc8, 0xd7, 0xe0, 0xe1};
  return is_zeros || has_whole_address || MovesSystemRegister(decoded) || std::ranges::count(kRare, opcode) > 0;
}

// `fwait` counts as touching nothing, since `fstsw` begins with one.
constexpr auto kConditionsByMnemonic = [] {
  Table<ZYDIS_MNEMONIC_MAX_VALUE, Conditions> table;
  table.Set(Conditions::kRead, {ZYDIS_MNEMONIC_FNSTSW});
  table.Set(Conditions::kDefined,
            {ZYDIS_MNEMONIC_FCOM, ZYDIS_MNEMONIC_FCOMP, ZYDIS_MNEMONIC_FCOMPP, ZYDIS_MNEMONIC_FUCOM,
             ZYDIS_MNEMONIC_FUCOMP, ZYDIS_MNEMONIC_FUCOMPP, ZYDIS_MNEMONIC_FICOM, ZYDIS_MNEMONIC_FICOMP,
             ZYDIS_MNEMONIC_FTST, ZYDIS_MNEMONIC_FXAM, ZYDIS_MNEMONIC_FPREM, ZYDIS_MNEMONIC_FPREM1,
             ZYDIS_MNEMONIC_FLDENV, ZYDIS_MNEMONIC_FRSTOR, ZYDIS_MNEMONIC_FNINIT});
  return table.values;
}();

Conditions ConditionsOf(const ZydisDecodedInstruction& decoded) {
  const bool is_x87 = decoded.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT && (decoded.opcode & 0xf8) == 0xd8;
  if (!is_x87) return Conditions::kUntouched;
  const Conditions conditions = kConditionsByMnemonic[decoded.mnemonic];
  return conditions == Conditions::kUntouched ? Conditions::kSpoiled : conditions;
}

// How far one `fprem` gets is up to the processor. That cannot be seen in libm's loops, which repeat it to the end.
bool RepeatsUntilDone(ByteView code, std::size_t length) {
  using namespace std::string_view_literals;
  const std::string_view rest(reinterpret_cast<const char*>(code.data()) + length, code.size() - length);
  return length == 2 && (rest.starts_with("\x9b\xdf\xe0\x80\xe4\x04\x75\xf6") ||           // fstsw, and, jnz.
                         rest.starts_with("\x9b\xdf\xe0\xa9\x00\x04\x00\x00\x75\xf4"sv));  // fstsw, test, jnz.
}

}  // namespace

Instruction Instruction::Decode(ByteView code) {
  static const ZydisDecoder decoder = MakeDecoder();
  ZydisDecodedInstruction decoded;
  if (ZYAN_FAILED(ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &decoded))) {
    return {.is_unlikely = true};
  }
  Instruction instruction{Classify(decoded), decoded.length, static_cast<std::uint16_t>(decoded.mnemonic)};
  if (instruction.kind > Kind::kStoreX87Environment) {
    instruction.flags_replaced = (1 << kFlagCount) - 1;  // It fails the task, so none gets past it.
  } else {
    DescribeFlags(decoded, instruction);
  }
  instruction.conditions = ConditionsOf(decoded);
  instruction.flow = FlowOf(decoded);
  instruction.is_padding = decoded.mnemonic == ZYDIS_MNEMONIC_NOP;
  instruction.target_distance = TargetDistance(decoded, instruction.kind);
  DescribeAddresses(decoded, instruction);
  instruction.is_unlikely = IsUnlikely(decoded, instruction.kind);
  instruction.traps_unpatched = decoded.mnemonic == ZYDIS_MNEMONIC_RDTSC || decoded.mnemonic == ZYDIS_MNEMONIC_RDTSCP ||
                                decoded.mnemonic == ZYDIS_MNEMONIC_HLT;
  const bool is_remainder = decoded.mnemonic == ZYDIS_MNEMONIC_FPREM || decoded.mnemonic == ZYDIS_MNEMONIC_FPREM1;
  if (is_remainder && RepeatsUntilDone(code, decoded.length)) instruction.kind = Kind::kNative;
  return instruction;
}

std::string_view Instruction::name() const { return ZydisMnemonicGetString(static_cast<ZydisMnemonic>(mnemonic)); }

bool IsMark(ByteView code) {
  const ZydisDecoder decoder = MakeDecoder();
  ZydisDecodedInstruction decoded;
  return ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &decoded)) &&
         (decoded.attributes & ZYDIS_ATTRIB_HAS_SEGMENT_GS) != 0;
}

std::optional<int> WordsPushed(ByteView code) {
  const ZydisDecoder decoder = MakeDecoder();
  ZydisDecodedInstruction decoded;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &decoded, operands))) return std::nullopt;
  const int words = decoded.mnemonic == ZYDIS_MNEMONIC_PUSH ? 1 : decoded.mnemonic == ZYDIS_MNEMONIC_POP ? -1 : 0;
  for (const ZydisDecodedOperand& operand : std::span(operands, words == 0 ? decoded.operand_count : 1)) {
    const ZydisRegister name = operand.type == ZYDIS_OPERAND_TYPE_MEMORY     ? operand.mem.base
                               : operand.type == ZYDIS_OPERAND_TYPE_REGISTER ? operand.reg.value
                                                                             : ZYDIS_REGISTER_NONE;
    if (name == ZYDIS_REGISTER_RSP || name == ZYDIS_REGISTER_ESP) return std::nullopt;
  }
  return words;
}

TopOfStack EffectOnTopOfStack(ByteView code) {
  static const ZydisDecoder decoder = MakeDecoder();
  ZydisDecodedInstruction decoded;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &decoded, operands)))
    return TopOfStack::kMoved;
  if (decoded.mnemonic == ZYDIS_MNEMONIC_PUSH) return TopOfStack::kStored;
  // A locked `or` of zero is a fence, and a mark is somewhere else.
  const bool stores_nothing = (decoded.attributes & (ZYDIS_ATTRIB_HAS_LOCK | ZYDIS_ATTRIB_HAS_SEGMENT_GS)) != 0;
  TopOfStack effect = TopOfStack::kKept;
  for (const ZydisDecodedOperand& operand : std::span(operands, decoded.operand_count)) {
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) continue;
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == ZYDIS_REGISTER_RSP)
      return TopOfStack::kMoved;
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.base == ZYDIS_REGISTER_RSP &&
        operand.mem.index == ZYDIS_REGISTER_NONE && operand.mem.disp.value == 0 && !stores_nothing) {
      effect = TopOfStack::kStored;
    }
  }
  return effect;
}

std::optional<abi::Address> OperandAddress(ByteView code, const AddressRegisters& registers) {
  const ZydisDecoder decoder = MakeDecoder();
  ZydisDecodedInstruction decoded;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  CHECK(ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &decoded, operands)));

  if (operands[0].type != ZYDIS_OPERAND_TYPE_MEMORY) return std::nullopt;
  const ZydisDecodedOperandMem& memory = operands[0].mem;
  const auto value = [&](ZydisRegister name) -> std::uint64_t {
    if (name == ZYDIS_REGISTER_NONE) return 0;
    if (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_IP) return registers.instruction + decoded.length;
    return registers.general[ZydisRegisterGetId(name)];
  };
  abi::Address address = value(memory.base) + value(memory.index) * memory.scale + memory.disp.value;
  if (decoded.address_width == 32) address = static_cast<std::uint32_t>(address);
  if (memory.segment == ZYDIS_REGISTER_FS) address += registers.thread_pointer;
  if (memory.segment == ZYDIS_REGISTER_GS) address += abi::kMarksOffset;
  return address;
}

}  // namespace tine
