#include "execute/program/code_map.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/worker_pool.h"

namespace tine {
namespace {

using Flow = Instruction::Flow;
using Kind = Instruction::Kind;

constexpr std::size_t kBytesPerThread = 128 << 10;
constexpr std::size_t kMaxThreads = 8;
constexpr std::uint8_t kBreakpoint = 0xcc;
// Under rules 10, the compiler began a function with this `nopl` if it took an address within itself, and had no data.
constexpr std::array<std::uint8_t, 7> kOnlyCodeFollows = {0x0f, 0x1f, 0x80, 'c', 'o', 'd', 'e'};

// Real programs need under one trial for each byte.
constexpr std::int64_t kTrialsPerByte = 4;
constexpr std::int64_t kLeastTrials = 1 << 20;
constexpr std::size_t kBytesSweptPerTrial = 32;
constexpr std::size_t kCasesPerByte = 16;  // Any beyond that are found as gaps are.

// Random bytes spell a likely instruction two times in three. So this many in a row are code, if they end just where
// something else begins; and twice as many are, whatever follows.
constexpr std::size_t kConvincingInstructions = 16;
constexpr std::size_t kUnlikelyInNonsense = 4;  // Among twice that many. One bad opcode and its operands give fewer.

bool GoesOn(const Instruction& instruction) {
  return instruction.kind != Kind::kIllegal && instruction.falls_through();
}

bool IsTelling(Kind kind) { return kind == Kind::kCpuid || kind == Kind::kEntropy || kind == Kind::kApproximation; }

// Calls `visit` once with each offset below `size` that any of the ranges covers.
void ForEachCovered(std::vector<abi::Range> ranges, abi::Address base, std::size_t size, const auto& visit) {
  std::ranges::sort(ranges, {}, &abi::Range::begin);
  abi::Address at = base;
  for (const abi::Range& range : ranges) {
    for (at = std::max(at, range.begin); at < std::min(range.end, base + size); ++at) visit(at - base);
  }
}

}  // namespace

Result<CodeMap> CodeMap::Of(ByteView code, const CodeClues& clues, const std::stop_token& stop) {
  CodeMap map(code, clues, stop);
  map.FollowFunctions(clues);
  // Code that is found may name more. Guesses come last, so that they claim nothing for which there is better evidence.
  std::vector<std::size_t> guesses;
  while (map.IsRunning()) {
    if (map.JudgeGaps(guesses)) continue;
    if (guesses.empty()) break;
    std::ranges::sort(guesses);
    for (const std::size_t at : std::exchange(guesses, {})) {
      // A number that points into an instruction of a function is no way in, whichever of the two was seen first.
      const bool is_chance = (map.facts_[at] & (kInside | kInFunction | kNamed | kFollows)) == (kInside | kInFunction);
      if (!is_chance) map.Follow({.targets = {at}}, /*is_guess=*/true);
    }
  }
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "the scan of the program was stopped");
  if (!map.IsRunning()) {
    return Fail(ErrorKind::kBadInput,
                "the program's code is too tangled with data to be scanned; move its tables to .rodata");
  }
  map.NoteLabels(clues.labels);
  map.NoteWhatMayBeRead();
  return map;
}

CodeMap::CodeMap(ByteView code, const CodeClues& clues, std::stop_token stop)
    : code_(code),
      base_(clues.base),
      stop_(std::move(stop)),
      work_left_(kLeastTrials + kTrialsPerByte * std::ssize(code)),
      bounds_{0, code.size()},
      data_(clues.data),
      facts_(code.size() + 1) {
  for (const abi::Range& function : clues.functions) {
    if (function.begin - base_ < code.size()) bounds_.push_back(function.begin - base_);
  }
  std::ranges::sort(bounds_);
  bounds_.erase(std::ranges::unique(bounds_).begin(), bounds_.end());
  stretches_.resize(bounds_.size());
  std::ranges::sort(data_, {}, &CodeClues::Data::address);

  ForEachCovered(clues.functions, base_, code.size(), [&](std::size_t at) { facts_[at] |= kInFunction; });
  for (const abi::Address start : clues.vouched) {
    if (start - base_ < code.size()) facts_[start - base_] |= kVouched;
  }
  std::vector<abi::Range> variables = clues.variables;
  std::erase_if(variables, [&](const abi::Range& variable) {  // One that takes in a function is only a name for code.
    return variable.begin < base_ || variable.begin - base_ >= code.size() ||
           variable.end - base_ > bounds_[StretchAt(variable.begin - base_) + 1];
  });
  ForEachCovered(std::move(variables), base_, code.size(), [&](std::size_t at) { facts_[at] |= kData; });
  for (const auto& [address, table] : data_) {
    abi::Address pointer = 0;
    for (std::size_t at = 0; at + sizeof pointer <= table.size(); at += sizeof pointer) {
      std::memcpy(&pointer, &table[at], sizeof pointer);
      if (pointer - base_ < code.size()) facts_[pointer - base_] |= kPointedAt;
    }
  }
}

std::size_t CodeMap::most_threads() const { return std::min(kMaxThreads, code_.size() / kBytesPerThread); }

std::size_t CodeMap::StretchAt(std::size_t at) const {
  return std::ranges::upper_bound(bounds_, at) - bounds_.begin() - 1;
}

Instruction CodeMap::InstructionAt(std::size_t at) const {
  return Instruction::Decode(code_.subspan(at, bounds_[StretchAt(at) + 1] - at));
}

abi::Range CodeMap::TangleAround(std::size_t at) const {
  abi::Range bytes = {at, at + 1};
  while ((facts_[bytes.begin] & kInside) != 0) --bytes.begin;
  while ((facts_[bytes.end] & kInside) != 0) ++bytes.end;
  return bytes;
}

bool CodeMap::MayBeData(abi::Range bytes) const {
  return std::ranges::any_of(std::span(facts_).subspan(bytes.begin, bytes.size()),
                             [](std::uint16_t facts) { return (facts & (kGuessed | kData)) != 0; });
}

bool CodeMap::BeginsNonsense(std::size_t at) const {
  if (!stretches_[StretchAt(at)].may_be_read || InstructionAt(at).kind != Kind::kIllegal) return false;
  const std::size_t end = bounds_[StretchAt(at) + 1];
  std::size_t unlikely = 0;
  for (std::size_t count = 0; count < 2 * kConvincingInstructions && at < end; ++count) {
    const Instruction instruction = InstructionAt(at);
    unlikely += instruction.is_unlikely ? 1 : 0;
    at += instruction.length;
  }
  return unlikely >= kUnlikelyInNonsense;
}

bool CodeMap::IsOnlyInferred(std::size_t at) {
  const std::size_t stretch = StretchAt(at);
  if (!stretches_[stretch].may_be_read) return false;
  if (!std::exchange(stretches_[stretch].is_weighed, true)) FindSure(stretch);
  if ((facts_[at] & kSure) != 0) return false;
  // A whole function, declared so, whose only fault is how it uses a flag. It is to fail only if it runs.
  const std::size_t begin = bounds_[stretch];
  if ((facts_[begin] & (kStart | kSure)) != kStart || !InstructionAt(at).runs_natively()) return true;
  const Sample sample = SampleFrom(begin);
  return sample.unlikely > 0 || sample.goes_on;
}

std::optional<std::size_t> CodeMap::FalseStartAround(std::size_t at) const {
  constexpr std::size_t kLongestInstruction = 15;
  for (const std::size_t bound : std::span(bounds_).subspan(StretchAt(at), 2)) {
    if ((facts_[bound] & (kVouched | kEntered | kNamed | kPointedAt)) != 0) continue;
    for (std::size_t before = bound - std::min(bound, kLongestInstruction); before < bound; ++before) {
      if (StartsInstruction(before) && before + Instruction::Decode(code_.subspan(before)).length > bound) return bound;
    }
  }
  return std::nullopt;
}

void CodeMap::FindSure(std::size_t stretch) {
  const std::size_t begin = bounds_[stretch], end = bounds_[stretch + 1];
  std::vector<std::size_t> pending;
  for (std::size_t at = begin; at < end && !stop_.stop_requested(); ++at) {
    const bool is_way_in = at == begin || (facts_[at] & kExpected) != 0;
    if ((facts_[at] & (kEntered | kCase)) != 0 || (is_way_in && IsTrustedWayIn(stretch, at, false))) {
      pending.push_back(at);
    }
  }
  while (!pending.empty() && !stop_.stop_requested()) {
    const std::size_t at = pending.back();
    pending.pop_back();
    if (at < begin || at >= end || (facts_[at] & (kStart | kSure)) != kStart) continue;
    facts_[at] |= kSure;
    const Instruction instruction = InstructionAt(at);
    const std::size_t next = at + instruction.length;
    if (instruction.kind == Kind::kBranch && instruction.target_distance) {
      pending.push_back(next + *instruction.target_distance);
    }
    if (!GoesOn(instruction) || next == end) continue;
    if (instruction.flow != Flow::kCall || IsTrustedWayIn(stretch, next, NeverReturns(next, instruction)) ||
        SurelyReturns(next, instruction)) {
      pending.push_back(next);
    }
  }
}

// Compiled code must pass whatever numbers the program holds, and any number may look like an address in it.
bool CodeMap::IsTrustedWayIn(std::size_t stretch, std::size_t at, bool after_last_call) const {
  const bool is_only_code =
      std::ranges::equal(code_.subspan(bounds_[stretch]) | std::views::take(kOnlyCodeFollows.size()), kOnlyCodeFollows);
  if (is_only_code && (facts_[at] & kInFunction) != 0) return true;
  const Sample sample = SampleFrom(at);
  if (sample.unlikely == 0 && sample.instructions >= kConvincingInstructions) return true;
  if (sample.unlikely >= kUnlikelyInNonsense) return false;
  if (at == bounds_[stretch]) return (facts_[at] & kVouched) != 0;
  if (after_last_call && (facts_[at] & (kNamed | kPointedAt)) != 0) return false;
  const Stretch& around = stretches_[stretch];
  return around.jumps_indirectly || !(around.has_label || around.calls_within || (facts_[at] & kNamed) != 0);
}

bool CodeMap::NeverReturns(std::size_t next, const Instruction& call) const {
  const std::size_t target = next + call.target_distance.value_or(0);
  return call.target_distance && target < code_.size() && !stretches_[StretchAt(target)].may_return;
}

bool CodeMap::SurelyReturns(std::size_t next, const Instruction& call) const {
  constexpr int kMostInstructions = 128;
  if (!call.target_distance) return false;
  std::size_t at = next + *call.target_distance;
  for (int count = 0, words = 0; count < kMostInstructions && words >= 0; ++count) {
    if (at >= code_.size() || StretchAt(at) != StretchAt(next)) break;
    const Instruction instruction = InstructionAt(at);
    if (instruction.flow == Flow::kReturn) return words == 0;
    const std::optional<int> pushed = WordsPushed(code_.subspan(at));
    const bool jumps = instruction.flow == Flow::kJump && instruction.target_distance;
    if (!pushed || !(jumps || GoesOn(instruction))) break;
    words += *pushed;
    at += instruction.length + (jumps ? *instruction.target_distance : 0);
  }
  return false;
}

CodeMap::Sample CodeMap::SampleFrom(std::size_t at) const {
  const std::size_t end = bounds_[StretchAt(at) + 1];
  const std::uint16_t in_function = facts_[at] & kInFunction;
  Sample sample;
  for (; sample.instructions < 2 * kConvincingInstructions && at < end; ++sample.instructions) {
    const bool begins_table = (facts_[at] & kCode) == 0 && (facts_[at] & (kNamed | kPointedAt | kData)) != 0;
    if (begins_table || (facts_[at] & in_function) != in_function) break;
    const Instruction instruction = InstructionAt(at);
    sample.unlikely += instruction.is_unlikely ? 1 : 0;
    if (!instruction.is_padding && code_[at] != kBreakpoint) sample.goes_on = GoesOn(instruction);
    at += instruction.length;
  }
  return sample;
}

void CodeMap::NoteLabels(std::vector<abi::Address> labels) {
  std::ranges::sort(labels);
  std::size_t at = 0;
  for (const abi::Address label : labels) {
    if (label - base_ >= code_.size() || label - base_ < at) continue;
    at = label - base_;
    while (at < code_.size() && code_[at] != kBreakpoint && PaddingAt(at) > 0) at += PaddingAt(at);
    facts_[at] |= kLinked;
  }
}

void CodeMap::NoteWhatMayBeRead() {
  for (std::size_t at = 0; at < code_.size(); ++at) {
    if ((facts_[at] & (kNamed | kPointedAt | kData)) == 0) continue;
    const std::size_t stretch = StretchAt(at);
    stretches_[stretch].may_be_read = true;
    stretches_[stretch].has_label |=
        at != bounds_[stretch] && (facts_[at] & (kLabel | kLinked | kData)) != 0 && (facts_[at] & kCode) != 0;
  }
  for (Stretch& stretch : stretches_) stretch.may_be_read |= stretch.calls_within;
}

void CodeMap::FollowFunctions(const CodeClues& clues) {
  const bool begins_with_one = std::ranges::count(clues.functions, base_, &abi::Range::begin) > 0;
  // Each thread changes the facts of its own stretch alone, so it does not matter which takes which.
  std::vector<Findings> findings(bounds_.size() - 1);
  ForEachInParallel(findings.size(), most_threads(), [&](std::size_t i) {
    if (i > 0 || begins_with_one) FollowWithin(i, bounds_[i], /*is_guess=*/false, findings[i]);
  });
  for (Findings& some : findings) Follow(std::move(some), /*is_guess=*/false);
}

void CodeMap::FollowWithin(std::size_t stretch, std::size_t from, bool is_guess, Findings& findings) {
  const std::size_t begin = bounds_[stretch], end = bounds_[stretch + 1];
  for (std::vector<std::size_t> pending = {from}; !pending.empty();) {
    std::size_t at = pending.back();
    pending.pop_back();
    while (at < end && !StartsInstruction(at) && !stop_.stop_requested()) {
      const Instruction instruction = Instruction::Decode(code_.subspan(at, end - at));
      const std::size_t next = at + instruction.length;
      Claim(at, instruction.length, is_guess);
      NoteAddresses(next, instruction, findings);
      if (instruction.flow == Flow::kIndirectJump) {
        stretches_[stretch].jumps_indirectly = true;
        if (instruction.operand_address) AddCases(stretch, *instruction.operand_address, pending);
        if (instruction.operand_distance) AddCases(stretch, base_ + next + *instruction.operand_distance, pending);
      }
      const std::size_t target = next + instruction.target_distance.value_or(0);
      const bool branches = instruction.kind == Kind::kBranch && instruction.target_distance && target < code_.size();
      const bool leaves = branches && (target < begin || target >= end);
      if (branches) (leaves ? findings.targets : pending).push_back(target);
      if (leaves) findings.facts.emplace_back(target, kEntered);
      stretches_[stretch].may_return |= instruction.flow == Flow::kReturn || instruction.flow == Flow::kIndirectJump ||
                                        (leaves && instruction.flow != Flow::kCall);
      if (!GoesOn(instruction) || next == end) break;

      const bool is_call = instruction.flow == Flow::kCall;
      stretches_[stretch].calls_within |= is_call && branches && begin < target && target < end;
      if (is_call && branches && target != next && IsPop(target)) {  // It only takes the address of what follows.
        facts_[next] |= kNamed;
        break;
      }
      const bool stays_in_function = (facts_[next] & (kInFunction | kData)) == kInFunction;
      if (!stays_in_function && (is_call || (facts_[at] & kInFunction) != 0)) {
        facts_[next] |= kFollows;
        break;
      }
      at = next;
    }
  }
}

// A table does not say how long it is, but its cases are all in the function that jumps.
void CodeMap::AddCases(std::size_t stretch, abi::Address table, std::vector<std::size_t>& pending) {
  const auto after = std::ranges::upper_bound(data_, table, {}, &CodeClues::Data::address);
  if (after == data_.begin()) return;
  const auto& [address, bytes] = after[-1];
  const abi::Range code = {bounds_[stretch], bounds_[stretch + 1]};
  abi::Address pointer = 0;
  for (std::size_t at = table - address; at < bytes.size() && at + sizeof pointer <= bytes.size();
       at += sizeof pointer) {
    std::memcpy(&pointer, &bytes[at], sizeof pointer);
    if (!code.Contains(pointer - base_) || ++stretches_[stretch].cases_read > kCasesPerByte * code.size()) return;
    if ((facts_[pointer - base_] & kCase) == 0) pending.push_back(pointer - base_);
    facts_[pointer - base_] |= kCase;
  }
}

void CodeMap::Claim(std::size_t at, std::size_t length, bool is_guess) {
  for (std::size_t i = at; i < at + length; ++i) {
    facts_[i] |= (i == at ? kStart : kInside) | (is_guess ? kGuessed : 0);
  }
}

void CodeMap::NoteAddresses(std::size_t next, const Instruction& instruction, Findings& findings) const {
  const auto note = [&](std::size_t at, Fact fact) {
    if (at < code_.size()) findings.facts.emplace_back(at, fact);
  };
  if (instruction.target_distance && instruction.kind != Kind::kBranch) {
    note(next + *instruction.target_distance, kNamed);
    note(next + *instruction.target_distance, kLabel);
  }
  if (instruction.operand_distance) note(next + *instruction.operand_distance, kData);
  if (instruction.operand_address) note(*instruction.operand_address - base_, kData);
  for (const std::uint64_t constant : instruction.constants) {
    if (constant != 0) note(constant - base_, kNamed);
  }
}

bool CodeMap::IsPop(std::size_t at) const {
  constexpr std::uint8_t kHighRegister = 0x41, kPop = 0x58;
  if (code_[at] == kHighRegister && at + 1 < code_.size()) ++at;
  return (code_[at] & ~7) == kPop;
}

void CodeMap::Follow(Findings findings, bool is_guess) {
  while (!findings.targets.empty()) {
    const std::size_t at = findings.targets.back();
    findings.targets.pop_back();
    if (!StartsInstruction(at)) FollowWithin(StretchAt(at), at, is_guess, findings);
  }
  for (const auto& [at, fact] : findings.facts) facts_[at] |= fact;
}

bool CodeMap::JudgeGaps(std::vector<std::size_t>& guesses) {
  work_left_ -= 1 + static_cast<std::int64_t>(code_.size() / kBytesSweptPerTrial);
  bool found = false;
  bool follows_code = true;
  bool gap_is_named = false;
  for (std::size_t at = 0, gap_end = 0; at < code_.size();) {
    if ((facts_[at] & kCode) != 0) {
      follows_code = true;
      ++at;
      continue;
    }
    if (!IsRunning()) break;
    if (at >= gap_end) {
      gap_is_named = false;
      for (gap_end = at; gap_end < code_.size() && (facts_[gap_end] & kCode) == 0; ++gap_end) {
        gap_is_named |= (facts_[gap_end] & (kNamed | kData)) != 0;
      }
    }
    const bool may_be_reached = (facts_[at] & (kNamed | kPointedAt | kFollows)) != 0;
    if ((may_be_reached || follows_code) && (facts_[at] & (kData | kJudged)) == 0) {
      if (may_be_reached) facts_[at] |= kJudged;
      if ((may_be_reached || PaddingAt(at) == 0) && Judge(at, gap_is_named, guesses)) {
        found = true;
        continue;
      }
    }
    const std::size_t padding = follows_code ? PaddingAt(at) : 0;
    follows_code = padding > 0;
    at += std::max<std::size_t>(padding, 1);
  }
  return found;
}

bool CodeMap::Judge(std::size_t at, bool gap_is_named, std::vector<std::size_t>& guesses) {
  const std::uint16_t facts = facts_[at];
  // A case of a `switch`, a handler of an exception, or what follows a call. No instruction gives a way to read it.
  const bool in_function = (facts & kInFunction) != 0;
  const bool may_be_a_case = in_function && stretches_[StretchAt(at)].jumps_indirectly;
  const bool is_expected = (facts & kFollows) != 0 || ((facts & kPointedAt) != 0 ? may_be_a_case : in_function);
  if (is_expected && !gap_is_named && BlockFits(at)) {
    facts_[at] |= kExpected;
    Follow({.targets = {at}}, /*is_guess=*/false);
    return StartsInstruction(at);
  }

  const Reading reading = Read(at);
  const bool is_convincing = reading.instructions >= (reading.is_whole ? 1 : 2) * kConvincingInstructions;
  if (!is_convincing && !(reading.is_whole && (may_be_a_case || (is_expected && (facts & kNamed) == 0)))) {
    // Any number may seem to point at padding.
    const bool may_be_reached = is_expected || ((facts & (kNamed | kPointedAt)) != 0 && !IsPaddingBeforeCode(at));
    if (may_be_reached && (reading.is_whole || reading.is_telling)) guesses.push_back(at);
    return false;
  }
  Findings findings;
  for (std::size_t next = at; next < reading.end; next += InstructionAt(next).length) {
    if (next != at && PaddingAt(next) != 0) continue;
    findings.targets.push_back(next);
    facts_[next] |= is_convincing ? kEntered : kExpected;
  }
  Follow(std::move(findings), /*is_guess=*/false);
  return StartsInstruction(at);
}

std::size_t CodeMap::PaddingAt(std::size_t at) const {
  if (code_[at] == kBreakpoint) return 1;
  const Instruction instruction = InstructionAt(at);
  return instruction.is_padding && Fits(at, instruction) ? instruction.length : 0;
}

bool CodeMap::IsPaddingBeforeCode(std::size_t at) const {
  constexpr std::size_t kMostBytes = 64;
  const std::size_t end = std::min(at + kMostBytes, code_.size());
  for (std::size_t padding = 1; padding > 0 && at < end && !StartsInstruction(at); at += padding)
    padding = PaddingAt(at);
  return StartsInstruction(at);
}

// Whether it agrees with what is known of its own bytes, and of where it leads.
bool CodeMap::Fits(std::size_t at, const Instruction& instruction) const {
  const auto is_taken = [](std::uint16_t facts) { return (facts & (kCode | kData)) != 0; };
  if (std::ranges::any_of(std::span(facts_).subspan(at, instruction.length), is_taken)) return false;
  if (instruction.kind != Kind::kBranch || !instruction.target_distance) return true;
  const std::size_t target = at + instruction.length + *instruction.target_distance;
  if (target >= code_.size()) return target + base_ == 0;  // A weak function that is not there.
  return StartsInstruction(target) || !is_taken(facts_[target]);
}

bool CodeMap::BlockFits(std::size_t at) {
  for (; at < code_.size() && !StartsInstruction(at); --work_left_) {
    const Instruction instruction = InstructionAt(at);
    if (!IsRunning() || !Fits(at, instruction)) return false;
    if (!GoesOn(instruction) || instruction.flow == Flow::kCall) break;
    at += instruction.length;
  }
  return true;
}

CodeMap::Reading CodeMap::Read(std::size_t at) {
  const std::size_t stretch_end = bounds_[StretchAt(at) + 1];
  const bool in_function = (facts_[at] & kInFunction) != 0;
  Reading reading{.end = at};
  std::size_t instructions = 0;
  bool is_telling = false;
  bool may_end = false;
  for (; IsRunning(); --work_left_) {
    const bool leaves_function = in_function && (facts_[at] & kInFunction) == 0;
    if (at == stretch_end ||
        (may_end && (leaves_function || (facts_[at] & (kNamed | kPointedAt | kData | kStart)) != 0))) {
      reading.is_whole = may_end;
      break;
    }
    if (StartsInstruction(at)) return {at, instructions, /*is_whole=*/true, is_telling};
    if (const std::size_t padding = may_end ? PaddingAt(at) : 0; padding > 0) {
      at += padding;
      continue;
    }
    const Instruction instruction = InstructionAt(at);
    if (instruction.is_unlikely || !Fits(at, instruction)) break;
    at += instruction.length;
    ++instructions;
    is_telling |= IsTelling(instruction.kind);
    may_end = !GoesOn(instruction) || instruction.flow == Flow::kCall;
    if (may_end) reading = {at, instructions, /*is_whole=*/false, is_telling};
  }
  return reading;
}

}  // namespace tine
