#include "toolchain/kernel/cpu/translator.h"

#include "toolchain/kernel/cpu/code_cache.h"
#include "toolchain/kernel/cpu/fetch.h"
#include "toolchain/kernel/debug/attachment.h"

namespace tine::kernel {
namespace {

using Exit = CodeCache::Exit;
using Kind = DecodedInstruction::Kind;

// False only if it surely writes no memory, and goes on to the next.
bool MayWriteOrBranch(const DecodedInstruction& instruction) {
  const std::uint8_t opcode = instruction.opcode;
  if (instruction.kind != Kind::kPlain) return true;
  if (instruction.map == 0 && ((opcode & 0xf0) == 0xb0 || opcode == 0x8b || opcode == 0x8d)) return false;
  const bool has_hidden_store = instruction.map == 0 ? opcode == 0xff : instruction.map == 1 && opcode == 0xf7;
  return instruction.modrm_at == 0 || instruction.has_memory_operand() || has_hidden_store;
}

class BlockTranslator {
 public:
  explicit BlockTranslator(Address pc) : start_(pc), pc_(pc) {}

  void Run() {
    // A block ends with its page, so that nothing is decoded in a page that has not been run.
    Address end = PageStart(start_) + kPageBytes;
    const bool may_change = fetcher_.MayChange();
    if (may_change) end = WriteCheck(end);
    code_cache.NoteOrigin({.pc = pc_, .is_copy = true});
    do {
      if (IsTrap(pc_)) return code_cache.WriteExit(code_, {.kind = Exit::Kind::kForDebugger, .pc = pc_});
      instruction_ = fetcher_.At(pc_);
      if (!Translate()) return;
      pc_ = next();
      if (is_copy_) continue;
      if (code_cache.Find(pc_) != 0) break;
      if (pc_ < end && !may_change) code_cache.StartBlock(pc_);
      code_cache.NoteOrigin({.pc = pc_, .is_copy = true});
    } while (pc_ < end);
    JumpTo(pc_);
  }

  void RunLone() {
    is_lone_ = true;
    code_cache.NoteOrigin({.pc = pc_, .is_copy = true});
    instruction_ = fetcher_.At(pc_);
    if (Translate()) JumpTo(next());
  }

 private:
  Address next() const { return pc_ + instruction_.length; }
  Address target() const { return next() + instruction_.immediate; }

  // Code in memory that can be written, by this mapping or another, is compared with its source each time that it is
  // run, up to and with the first instruction that could change what follows. Returns where that ends.
  Address WriteCheck(Address page_end) {
    constexpr std::uint64_t kMostCheckedBytes = 64;
    Address end = start_;
    for (bool is_last = false; !is_last && end < page_end && end - start_ < kMostCheckedBytes;) {
      const DecodedInstruction instruction = fetcher_.At(end);
      if (instruction.kind >= Kind::kSystemCall) break;  // The kernel decodes it again.
      end += instruction.length;
      is_last = MayWriteOrBranch(instruction);
    }
    const Address stale = code_cache.cold().at();
    code_cache.cold().RestoreRaxAndRcx();
    code_cache.WriteExit(code_cache.cold(), {.kind = Exit::Kind::kStale, .pc = start_});
    code_.SaveRaxAndRcx();
    for (Address word = start_ & -8; word < end; word += 8) {
      code_.Bytes(0x48, 0xa1);  // mov word, %rax
      code_.Value(word);
      code_.JumpUnlessRaxIs(*reinterpret_cast<const std::uint64_t*>(word), stale);
    }
    code_.RestoreRaxAndRcx();
    return end;
  }

  // False if the block ends with it.
  bool Translate() {
    is_copy_ = false;
    switch (instruction_.kind) {
      case Kind::kPlain:
        if (instruction_.needs_check_of_count) CheckCount();
        Copy();
        return true;
      case Kind::kJumpIf:
        JumpIf();
        return true;
      case Kind::kLoop:
        Loop();
        return true;
      case Kind::kJump:
        TakeJump();
        return false;
      case Kind::kCall:
        code_cache.NoteOrigin({.pc = pc_});
        PushReturnAddress();
        JumpTo(target());
        return false;
      case Kind::kReturn:
      case Kind::kIndirectJump:
      case Kind::kIndirectCall:
        BranchIndirectly();
        return false;
      default:
        code_cache.WriteExit(code_, {.kind = Exit::Kind::kInstruction, .pc = pc_});
        return false;
    }
  }

  // Leaves the instruction to the kernel if the low five bits of %cl are above 16. It keeps the flags.
  void CheckCount() {
    code_.Store(kRcx, Assembler::kSavedRcx);
    code_.Bytes(0x8d, 0x0c, 0xcd, 0, 0, 0, 0);  // lea (,%rcx,8), %ecx
    code_.Bytes(0x0f, 0xb6, 0xc9);              // movzbl %cl, %ecx
    code_.Bytes(0x8d, 0x49, 256 - 17 * 8);      // lea 120(%rcx), %ecx
    code_.Bytes(0x0f, 0xb6, 0xcd);              // movzbl %ch, %ecx
    const Address is_in_range = code_.BranchIfRcxIsZero();
    code_.Jump(code_cache.cold().at());
    code_cache.cold().Load(kRcx, Assembler::kSavedRcx);
    code_cache.WriteExit(code_cache.cold(), {.kind = Exit::Kind::kInstruction, .pc = pc_});
    code_.Land(is_in_range);
    code_.Load(kRcx, Assembler::kSavedRcx);
    code_cache.NoteOrigin({.pc = pc_, .is_copy = true});
  }

  void Copy() {
    const Address operand = next() + instruction_.displacement;
    const std::int64_t distance = operand - (code_.at() + instruction_.length);
    if (instruction_.is_relative_to_rip()) {
      if (distance != static_cast<std::int32_t>(distance)) return CopyWithBorrowedRegister(operand);
      SetDisplacement(distance);
    }
    code_.Copy(instruction_.bytes.data(), instruction_.length);
    is_copy_ = true;
  }

  void SetDisplacement(std::int32_t displacement) {
    std::memcpy(&instruction_.bytes[instruction_.modrm_at + 1], &displacement, sizeof displacement);
  }

  // No instruction with an operand in memory uses any of these three without naming it.
  void CopyWithBorrowedRegister(Address operand) {
    Register spare = kRdi;
    while (spare == instruction_.reg() || (instruction_.is_vex && spare == instruction_.vex_register)) {
      spare = static_cast<Register>(spare - 1);
    }
    auto& bytes = instruction_.bytes;
    if ((instruction_.rex & DecodedInstruction::kRexB) != 0) {
      bytes[instruction_.rex_at + (instruction_.is_vex ? 1 : 0)] ^= instruction_.is_vex ? 0x20 : 1;
    }
    bytes[instruction_.modrm_at] = 0x80 | (instruction_.modrm & 0x38) | spare;
    SetDisplacement(0);
    code_cache.NoteOrigin({.pc = pc_, .borrowed = spare});
    code_.Store(spare, Assembler::kSavedRcx);
    code_.Set(spare, operand);
    code_.Copy(bytes.data(), instruction_.length);
    code_.Load(spare, Assembler::kSavedRcx);
  }

  // Ends a branch: to the translation of `pc`, or to an exit that will have one made.
  void DistanceTo(Address pc) {
    Address code = is_lone_ ? 0 : code_cache.Find(pc);
    if (code == 0) {
      code = code_cache.cold().at();
      const Exit::Kind kind = is_lone_ ? Exit::Kind::kForDebugger : Exit::Kind::kUntranslated;
      code_cache.WriteExit(code_cache.cold(), {.kind = kind, .pc = pc, .branch = code_.at()});
    }
    code_.DistanceTo(code);
  }

  void JumpTo(Address pc) {
    code_.Bytes(0xe9);
    DistanceTo(pc);
  }

  void TakeJump() {
    if (target() > pc_) return JumpTo(target());
    code_.Store(kRcx, Assembler::kSavedRcx);
    code_.Tick();
    const Address was_last = code_.BranchIfRcxIsZero();
    code_.Load(kRcx, Assembler::kSavedRcx);
    JumpTo(target());
    code_.Land(was_last);
    code_.Jump(code_cache.cold().at());
    code_cache.cold().Load(kRcx, Assembler::kSavedRcx);
    code_cache.WriteExit(code_cache.cold(), {.kind = Exit::Kind::kOutOfTicks, .pc = target()});
  }

  void JumpIf() {
    const int condition = instruction_.opcode & 15;
    if (target() > pc_) {
      code_.Bytes(0x0f, 0x80 | condition);
      return DistanceTo(target());
    }
    const Address not_taken = code_.ShortBranch(0x70 | (condition ^ 1));
    TakeJump();
    code_.Land(not_taken);
  }

  void Loop() {
    if (instruction_.has_address_size) code_.Bytes(0x67);
    const Address taken = code_.ShortBranch(instruction_.opcode);
    const Address not_taken = code_.ShortBranch(0xeb);
    code_.Land(taken);
    TakeJump();
    code_.Land(not_taken);
  }

  // In one store, so that a fault leaves %rsp as it was.
  void PushReturnAddress() {
    code_.Bytes(0xff, 0x35);  // push distance(%rip)
    code_.DistanceTo(code_cache.cold().at());
    code_cache.cold().Value(next());
  }

  void LoadTargetIntoRax() {
    if (instruction_.kind == Kind::kReturn) {
      code_.Bytes(0x58);  // pop %rax
      if (instruction_.opcode == 0xc3) return;
      code_.Bytes(0x48, 0x8d, 0xa4, 0x24);  // lea distance(%rsp), %rsp
      return code_.Value(instruction_.immediate & 0xffff);
    }
    if (instruction_.is_relative_to_rip()) code_.Set(kRax, next() + instruction_.displacement);
    if (instruction_.has_fs) code_.Bytes(0x64);
    if (instruction_.has_address_size) code_.Bytes(0x67);
    if (instruction_.is_relative_to_rip()) return code_.Bytes(0x48, 0x8b, 0x00);  // mov (%rax), %rax
    code_.Bytes(0x48 | (instruction_.rex & 3), 0x8b, instruction_.modrm & 0xc7);
    code_.Copy(&instruction_.bytes[instruction_.modrm_at + 1], instruction_.length - instruction_.modrm_at - 1);
  }

  void JumpToRax() {
    is_lone_ ? code_.Jump(code_cache.WriteIndirectExit(Exit::Kind::kForDebugger)) : code_.JumpToLandingPadForRax();
  }

  void BranchIndirectly() {
    code_cache.NoteOrigin({.pc = pc_, .borrowed = kRax});
    code_.SaveRaxAndRcx();
    LoadTargetIntoRax();
    if (instruction_.kind == Kind::kIndirectCall) PushReturnAddress();
    if (instruction_.kind != Kind::kIndirectJump) return JumpToRax();
    code_.Tick();
    const Address was_last = code_.BranchIfRcxIsZero();
    JumpToRax();
    code_.Land(was_last);
    code_.Jump(code_cache.out_of_ticks());
  }

  const Address start_;
  Address pc_;
  const Fetcher fetcher_{start_};
  Assembler code_ = code_cache.hot();
  DecodedInstruction instruction_;
  bool is_copy_ = false;  // Of the last instruction.
  bool is_lone_ = false;
};

}  // namespace

Address TranslateBlock(Address pc) {
  const Address code = code_cache.hot().at();
  if (code_cache.Find(pc) == 0) code_cache.StartBlock(pc);
  BlockTranslator(pc).Run();
  return code;
}

Address TranslateLoneInstruction(Address pc) {
  const Address code = code_cache.hot().at();
  BlockTranslator(pc).RunLone();
  return code;
}

}  // namespace tine::kernel
