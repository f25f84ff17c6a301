#pragma once

#include "toolchain/kernel/cpu/assembler.h"

namespace tine::kernel {

// One process's translated code, and the tables that go with it. The command cannot tell when it is emptied.
class CodeCache {
 public:
  // Why translated code has left the cache.
  struct Exit {
    enum class Kind : std::uint32_t {
      kUntranslated,  // A direct branch to `pc`, whose distance is at `branch`.
      kNoLandingPad,  // An indirect one, to Cpu::target.
      kStale,         // The code at `pc` has been written over.
      kOutOfTicks,    // At `pc`, or at Cpu::target if `is_indirect`.
      kInstruction,   // The one at `pc` is for the kernel.
      kForDebugger,   // At a trap, or after a lone instruction. It is at `pc`, or at Cpu::target if `is_indirect`.
    };
    Kind kind{};
    std::uint32_t is_indirect = 0;
    Address pc = 0;
    Address branch = 0;
  };

  // Which instruction the code from here on is of, so that a fault can be shown as its own.
  struct Origin {
    static constexpr std::uint8_t kNothing = 0xff;
    Address pc = 0;
    bool is_copy = false;              // The instructions that follow are as long as the command's.
    std::uint8_t borrowed = kNothing;  // Its value is in Cpu::saved_rax if it is %rax, and otherwise in saved_rcx.
    std::uint32_t offset = 0;
  };

  // Forgets everything.
  void Empty();
  // Before anything is added: empties it if it may be too full for a block. True if it did.
  bool MakeRoom();

  // Zero if there is none.
  Address Find(Address pc) const { return SlotFor(pc).code; }
  // The code that is written next is for `pc`.
  void StartBlock(Address pc);
  void NoteOrigin(Origin origin);
  Assembler hot() { return Assembler(hot_end_); }
  // For what is seldom run.
  Assembler cold() { return Assembler(cold_end_); }

  // Writes code that leaves the cache.
  void WriteExit(Assembler code, const Exit& exit);
  // Where to jump with the last tick spent on an indirect jump, and its target in %rax.
  Address out_of_ticks() const { return out_of_ticks_; }
  // Writes code that leaves the cache for the target in %rax, and returns where it is.
  Address WriteIndirectExit(Exit::Kind kind);
  // So that indirect branches to `pc` go on to the code that is written next.
  void StartLandingPad(Address pc);

  static Exit LastExit();
  static bool Contains(Address code);
  // Makes registers with which the cache's code faulted into the command's.
  void Unwind(Registers& registers) const;

 private:
  struct Slot {
    Address pc;
    Address code;
  };

  Slot& SlotFor(Address pc) const;

  bool is_mapped_ = false;
  Address hot_end_ = 0;
  Address cold_end_ = 0;
  Address leave_ = 0;
  Address out_of_ticks_ = 0;
  Slot* slots_ = nullptr;  // A hash table.
  std::size_t slot_count_ = 0;
  std::size_t block_count_ = 0;
  std::size_t origin_count_ = 0;
};

PER_PROCESS extern CodeCache code_cache;  // NOLINT(bugprone-dynamic-static-initializers): it is constinit.

}  // namespace tine::kernel
