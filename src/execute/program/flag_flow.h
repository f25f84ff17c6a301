// Intel and AMD give different values to the flags that the manuals leave undefined. No compiler reads those, but
// assembly can. This follows each flag back from its readers to where it was set. See journal/two-processors.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "execute/program/instruction.h"

namespace tine {

class FlagFlow {
 public:
  // An instruction that names a place in the code.
  struct Reference {
    std::size_t to;
    std::size_t from;
  };

  // From one known start to the next.
  struct Function {
    std::size_t begin = 0;
    std::size_t end = 0;
    std::vector<Reference> references;
    std::vector<std::size_t> readers;  // Of flags or of the x87's condition bits.
    std::vector<std::size_t> indirect_jumps;
    std::vector<std::size_t> returns;
    bool is_entered_from_anywhere = false;  // As by a forged return.
    FlagSet read_after_indirect_jumps = 0;
  };

  // `bounds` rise from 0 to the size of the code.
  FlagFlow(ByteView code, std::span<const std::size_t> bounds);

  // For every instruction, each function's in order. Threads may fill different functions at once.
  // `has_address_taken` need not allow for `lea`.
  void Add(std::size_t function, std::size_t at, const Instruction& instruction, bool has_address_taken);

  // For code that may not be a compiler's: any indirect jump may lead into it, and not only its own.
  void AllowEntryFromAnywhere(std::size_t function) { functions_[function].is_entered_from_anywhere = true; }

  // Where the instructions are that must trap, if no flag whose value depends on the processor is to be read:
  //  - one that leaves a flag undefined that later code reads;
  //  - a call after which a flag is read, and a way into a function at which one is;
  //  - one that leaves a flag undefined at a return whose address its own function has stored;
  //  - `fnstsw`, unless the x87's condition bits are defined on every path to it.
  // If it is stopped, some are missing.
  std::vector<std::size_t> FindTraps(const std::stop_token& stop) &&;

 private:
  // One for each byte of code. Only an instruction's first is filled in.
  struct Site {
    std::uint32_t live : kFlagCount;  // Read here or later, before being replaced.
    std::uint32_t replaced : kFlagCount;
    std::uint32_t undefined : kFlagCount;
    Instruction::Flow flow : 3;
    Instruction::Conditions conditions : 2;
    std::uint32_t length : 4;
    std::uint32_t starts_function : 1;
    std::uint32_t is_padding : 1;
    std::uint32_t is_jumped_to : 1;
    std::uint32_t is_called : 1;
    std::uint32_t has_address_taken : 1;
  };

  void LinkReferences();
  void LinkNeighbours();
  Function& FunctionAt(std::size_t at);
  std::optional<std::size_t> RunsInto(std::size_t at) const;
  bool IsReachedIndirectly(std::size_t at) const;
  std::span<const Reference> JumpsTo(std::size_t at) const;
  bool MayReturn(std::size_t call);
  bool IsForged(std::size_t return_at) const;

  void FollowBack(std::size_t at);
  void FollowBackFromForgedReturns(const std::vector<std::size_t>& returns, const std::stop_token& stop);
  void FollowBackFromUnknown(std::size_t at);
  void ReadAfter(std::size_t at, FlagSet flags);
  bool ConditionsAreDefinedAt(std::size_t at) const;

  ByteView code_;
  std::vector<Site> sites_;
  std::vector<std::uint8_t> bytes_back_;  // For each byte: to the instruction that runs into it, or 0.
  std::vector<Function> functions_;
  std::vector<Reference> jumps_;  // By target.
  std::vector<std::size_t> pending_;
  std::vector<std::size_t> traps_;
};

}  // namespace tine
