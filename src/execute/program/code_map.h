// Which bytes of a code segment are instructions. Assembly keeps tables among its code, and so does the sanitizer. A
// table must not be patched and an instruction must not be missed, so this follows the flow of control from where code
// is known to begin, and weighs the evidence for what that does not reach. See journal/code-and-data.md.
#pragma once

#include <span>
#include <stop_token>
#include <vector>

#include "abi/layout.h"
#include "base/bytes.h"
#include "base/error.h"
#include "execute/program/instruction.h"

namespace tine {

// What the rest of a program file says about a code segment. All are addresses, in any order, and may be anywhere.
struct CodeClues {
  struct Data {
    abi::Address address;  // A multiple of a pointer's size.
    ByteView bytes;
  };

  abi::Address base = 0;              // Of the segment's first byte.
  std::vector<abi::Range> functions;  // One whose size is not known is empty.
  std::vector<abi::Address> vouched;  // Those of them that the unwinder's tables or the descriptor name too.
  std::vector<abi::Range> variables;
  std::vector<Data> data;            // Each word may be a pointer.
  std::vector<abi::Address> labels;  // See references.h.
};

class CodeMap {
 public:
  // Takes time in proportion to the code. kBadInput if that is not enough; kCancelled if it is stopped.
  static Result<CodeMap> Of(ByteView code, const CodeClues& clues, const std::stop_token& stop);

  // These rise from 0 to the size of the code. Each function begins at one, and no instruction crosses one.
  std::span<const std::size_t> bounds() const { return bounds_; }
  // For work on the stretches between them.
  std::size_t most_threads() const;
  bool StartsInstruction(std::size_t at) const { return (facts_[at] & kStart) != 0; }
  // Whether the table of an indirect jump leads there, or the linker says that the program has its address.
  bool HasAddressTaken(std::size_t at) const { return (facts_[at] & (kCase | kLinked)) != 0; }
  bool IsCase(std::size_t at) const { return (facts_[at] & kCase) != 0; }
  // Whether the program surely has that address, and no instruction was found there.
  bool IsLabelOfData(std::size_t at) const {
    return (facts_[at] & (kLabel | kLinked)) != 0 && (facts_[at] & kCode) == 0;
  }
  Instruction InstructionAt(std::size_t at) const;
  // The bytes of the instruction there, and of all that overlap it, directly or not.
  abi::Range TangleAround(std::size_t at) const;
  // Whether any of these bytes of code may be data too.
  bool MayBeData(abi::Range bytes) const;
  // Whether the instruction there is illegal, and what follows it is no more like code, where the program may read it.
  // The flow of control has then been followed into a table: past a call that never returns, say, or from a label that
  // is declared a function.
  bool BeginsNonsense(std::size_t at) const;
  // Whether the program may read the instruction there, and every way to it is one that a table could have instead: a
  // label that is merely declared a function, the return from a call, or a gap.
  bool IsOnlyInferred(std::size_t at);
  // Either bound of the stretch there, if it cuts an instruction, and only a symbol says that a function begins at it.
  std::optional<std::size_t> FalseStartAround(std::size_t at) const;

 private:
  enum Fact : std::uint16_t {
    kStart = 1 << 0,
    kInside = 1 << 1,  // Of an instruction, after its first byte.
    kGuessed = 1 << 2,
    kInFunction = 1 << 3,
    kData = 1 << 4,       // A variable, or what an instruction reads.
    kNamed = 1 << 5,      // An instruction has its address, for whatever purpose.
    kPointedAt = 1 << 6,  // A word of data has.
    kFollows = 1 << 7,    // An instruction may go on to here: it depends on whether a call returns.
    kJudged = 1 << 8,
    kCase = 1 << 9,
    kEntered = 1 << 10,   // Another stretch branches here, or it reads convincingly as code.
    kExpected = 1 << 11,  // It begins a gap that was taken for code because of where it lies.
    kVouched = 1 << 12,
    kLabel = 1 << 13,   // Named by its distance, which no number does by chance.
    kSure = 1 << 14,    // See FindSure.
    kLinked = 1 << 15,  // One of CodeClues::labels, or past the padding at one.
    kCode = kStart | kInside,
  };

  // What following the code of one stretch shows about the whole segment.
  struct Findings {
    std::vector<std::size_t> targets;
    std::vector<std::pair<std::size_t, Fact>> facts;
  };

  // From one bound to the next.
  struct Stretch {
    bool jumps_indirectly = false;
    bool may_be_read = false;  // The program has an address in it, or gets one by a call within it.
    bool calls_within = false;
    bool may_return = false;
    bool has_label = false;  // Among its code, past its start.
    bool is_weighed = false;
    std::size_t cases_read = 0;
  };

  // How far some bytes make sense as code.
  struct Reading {
    std::size_t end = 0;           // Of the last instruction that nothing need follow.
    std::size_t instructions = 0;  // Up to there, without padding.
    bool is_whole = false;         // What follows is accounted for.
    bool is_telling = false;       // It has an instruction that must trap, and that data seldom spells.
  };

  // The first instructions from some place on, whatever their flow, as far as the end of their function.
  struct Sample {
    std::size_t instructions = 0;
    std::size_t unlikely = 0;
    bool goes_on = true;  // Past the last that is not padding.
  };

  CodeMap(ByteView code, const CodeClues& clues, std::stop_token stop);
  std::size_t StretchAt(std::size_t at) const;
  bool IsRunning() const { return work_left_ > 0 && !stop_.stop_requested(); }

  void NoteLabels(std::vector<abi::Address> labels);
  void NoteWhatMayBeRead();
  void FollowFunctions(const CodeClues& clues);
  void FollowWithin(std::size_t stretch, std::size_t from, bool is_guess, Findings& findings);
  void AddCases(std::size_t stretch, abi::Address table, std::vector<std::size_t>& pending);
  void Claim(std::size_t at, std::size_t length, bool is_guess);
  void NoteAddresses(std::size_t next, const Instruction& instruction, Findings& findings) const;
  bool IsPop(std::size_t at) const;
  void Follow(Findings findings, bool is_guess);

  // Each returns whether it found more code.
  bool JudgeGaps(std::vector<std::size_t>& guesses);
  bool Judge(std::size_t at, bool gap_is_named, std::vector<std::size_t>& guesses);
  std::size_t PaddingAt(std::size_t at) const;
  bool IsPaddingBeforeCode(std::size_t at) const;
  bool Fits(std::size_t at, const Instruction& instruction) const;
  bool BlockFits(std::size_t at);
  Reading Read(std::size_t at);

  // Marks the instructions of a stretch that are reached from a branch, a table of jumps or a trusted way in.
  void FindSure(std::size_t stretch);
  bool IsTrustedWayIn(std::size_t stretch, std::size_t at, bool after_last_call) const;
  bool NeverReturns(std::size_t next, const Instruction& call) const;
  // Whether it calls a subroutine of its own stretch that returns, and leaves its return address alone.
  bool SurelyReturns(std::size_t next, const Instruction& call) const;
  Sample SampleFrom(std::size_t at) const;

  ByteView code_;
  abi::Address base_;
  std::stop_token stop_;
  std::int64_t work_left_;  // In instructions that are decoded on trial.
  std::vector<std::size_t> bounds_;
  std::vector<Stretch> stretches_;
  std::vector<CodeClues::Data> data_;  // In order.
  std::vector<std::uint16_t> facts_;   // For each byte, and for the end.
};

}  // namespace tine
