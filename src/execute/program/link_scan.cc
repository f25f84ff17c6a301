#include "execute/program/link_scan.h"

#include <algorithm>
#include <map>

#include "base/worker_pool.h"
#include "execute/program/clues.h"
#include "execute/program/double_shift.h"
#include "execute/program/flag_flow.h"
#include "execute/program/references.h"
#include "execute/program/symbols.h"

namespace tine {
namespace {

using Kind = Instruction::Kind;

// One segment of code. All places are offsets in it.
class SegmentScan {
 public:
  SegmentScan(ByteView code, const CodeClues& clues, CodeMap map, const References& references,
              std::span<const abi::Range> trusted)
      : code_(code),
        base_(clues.base),
        map_(std::move(map)),
        own_shifts_(references.with_own_shifts),
        bytes_(code.size()) {
    for (const abi::Range& range : trusted) SetOrigin(range, Origin::kTrusted);
    for (const abi::Range& range : references.only_code) SetOrigin(range, Origin::kCompiled);
    for (const abi::Address symbol : references.symbols) EnterIfForeign(symbol - base_);
    for (const abi::Address symbol : references.exported) TakeIfForeign(symbol - base_);
    for (const abi::Address label : references.labels) TakeIfForeign(label - base_);
    for (std::size_t at = 0; at < code.size(); ++at) {
      if (bytes_[at].origin == Origin::kTrusted && map_.StartsInstruction(at)) Add(at);
    }
    FollowPending();
    for (const abi::Range& function : references.only_code) Sweep(function);
    for (const abi::Range& function : clues.functions) Sweep(function);
  }

  // Where those instructions are, in order.
  std::vector<std::size_t> FindTraps() const {
    const std::span<const std::size_t> bounds = map_.bounds();
    FlagFlow flow(code_, bounds);
    std::vector<std::vector<std::size_t>> forbidden(bounds.size() - 1);
    ForEachInParallel(forbidden.size(), map_.most_threads(), [&](std::size_t i) {
      for (std::size_t at = bounds[i]; at < bounds[i + 1]; ++at) {
        if (!bytes_[at].is_start) continue;
        const Instruction instruction = InstructionAt(at);
        if (!instruction.runs_natively()) forbidden[i].push_back(at);
        if (bytes_[at].has_address_taken && at != bounds[i] && !map_.IsCase(at)) flow.AllowEntryFromAnywhere(i);
        flow.Add(i, at, instruction, bytes_[at].has_address_taken || map_.HasAddressTaken(at));
      }
    });
    std::vector<std::size_t> traps = std::move(flow).FindTraps({});
    for (const std::vector<std::size_t>& some : forbidden) traps.insert(traps.end(), some.begin(), some.end());
    std::ranges::sort(traps);
    traps.erase(std::ranges::unique(traps).begin(), traps.end());
    return traps;
  }

  Instruction InstructionAt(std::size_t at) const {
    const Instruction instruction =
        bytes_[at].origin == Origin::kTrusted ? map_.InstructionAt(at) : Instruction::Decode(code_.subspan(at));
    if (instruction.kind != Kind::kProcessorState) return instruction;
    const auto has_it = [&](abi::Range function) { return function.Contains(base_ + at); };
    const bool is_compilers_own = bytes_[at].origin == Origin::kCompiled && std::ranges::none_of(own_shifts_, has_it);
    return AsDefinedDoubleShift(code_.subspan(at), is_compilers_own).value_or(instruction);
  }

  bool IsForeign(std::size_t at) const { return bytes_[at].origin == Origin::kForeign; }

  // Whether the bytes of the instruction there are surely that and nothing else.
  bool MayChange(std::size_t at) {
    const abi::Range range = {at, at + InstructionAt(at).length};
    const auto is_doubtful = [](Byte byte) { return byte.origin == Origin::kForeign || byte.is_shared; };
    if (std::ranges::any_of(std::span(bytes_).subspan(at, range.size()), is_doubtful)) return false;
    return bytes_[at].origin == Origin::kCompiled ||
           !(map_.MayBeData(range) || map_.BeginsNonsense(at) || map_.IsOnlyInferred(at));
  }

 private:
  enum class Origin : std::uint8_t { kForeign, kTrusted, kCompiled };
  struct Byte {
    Origin origin : 2 = Origin::kForeign;
    bool is_start : 1 = false;
    bool is_code : 1 = false;
    bool is_shared : 1 = false;          // By two instructions.
    bool has_address_taken : 1 = false;  // Only if it is foreign.
  };

  void SetOrigin(abi::Range range, Origin origin) {
    for (std::size_t at = range.begin - base_; at < std::min(range.end - base_, code_.size()); ++at) {
      bytes_[at].origin = origin;
    }
  }

  void EnterIfForeign(std::size_t at) {
    if (at < code_.size() && IsForeign(at)) pending_.push_back(at);
  }

  void TakeIfForeign(std::size_t at) {
    if (at < code_.size() && IsForeign(at)) bytes_[at].has_address_taken = true;
    EnterIfForeign(at);
  }

  void Add(std::size_t at) {
    const Instruction instruction = InstructionAt(at);
    const std::size_t next = at + instruction.length;
    bytes_[at].is_start = true;
    for (Byte& byte : std::span(bytes_).subspan(at, instruction.length)) {
      byte.is_shared = byte.is_code;
      byte.is_code = true;
    }
    if (instruction.target_distance) {
      const std::size_t target = next + *instruction.target_distance;
      instruction.kind == Kind::kBranch ? pending_.push_back(target) : TakeIfForeign(target);
    }
    const bool fails_task = instruction.kind >= Kind::kClock;
    if (instruction.falls_through() && !fails_task && bytes_[at].origin != Origin::kTrusted) pending_.push_back(next);
  }

  void FollowPending() {
    while (!pending_.empty()) {
      const std::size_t at = pending_.back();
      pending_.pop_back();
      if (at < code_.size() && !bytes_[at].is_start && bytes_[at].origin != Origin::kTrusted) Add(at);
    }
  }

  // No branch leads to the cases of a `switch`, or to the handlers of exceptions.
  void Sweep(abi::Range function) {
    for (std::size_t at = function.begin - base_; at < std::min(function.end - base_, code_.size());) {
      if (bytes_[at].is_code || bytes_[at].origin == Origin::kTrusted) {
        ++at;
      } else if (const Instruction instruction = InstructionAt(at); instruction.is_padding) {
        at += instruction.length;
      } else {
        Add(at);
        FollowPending();
      }
    }
  }

  ByteView code_;
  abi::Address base_;
  CodeMap map_;
  std::span<const abi::Range> own_shifts_;
  std::vector<Byte> bytes_;
  std::vector<std::size_t> pending_;
};

std::string DescribeRefusal(const ElfFile& program, const LinkedSection& section, abi::Address address,
                            const Instruction& instruction, bool is_foreign) {
  const std::optional<Symbol> symbol = SymbolTable(program).Find(address);
  const std::string place = fmt::format("{}+{:#x}", section.name, address - section.range.begin);
  const std::string what = fmt::format("the instruction {}{}", instruction.name(),
                                       instruction.runs_natively() ? ", from which an undefined flag may be read" : "");
  const std::string remedy = is_foreign ? fmt::format(
                                              "if that is code, compile it from C or C++ with no directives in "
                                              "its `asm`, leave it out, or vouch for the file with -Wl,{}{}",
                                              kTrustFlag, ShortNameOf(section))
                                        : "if that is code, give its function a `.type` of @function and "
                                          "`.cfi_startproc`, and let no jump lead into the middle of an instruction";
  return fmt::format(
      "{}: the bytes at {}{} may be data, which Tine must not change, or {}, which must not run as it is\n"
      "  if that is data, move it to .rodata\n  {}",
      section.file, place, symbol ? " (" + symbol->ToString() + ")" : "", what, remedy);
}

}  // namespace

Result<std::vector<abi::Range>> FindTrapsAtLink(const ElfFile& program, std::span<const LinkedSection> sections,
                                                std::span<const abi::Range> trusted) {
  const References references = References::In(program);
  CodeClues clues = CluesIn(program, /*entries=*/{});
  clues.labels = references.labels;
  std::vector<abi::Range> traps;
  std::map<std::string, std::string> refusals;  // The first for each file.
  LinkedSection section;
  for (const auto& [header, code] : program.loads) {
    if ((header.p_flags & PF_X) == 0) continue;
    clues.base = header.p_vaddr;
    SegmentScan scan(code, clues, TRY(CodeMap::Of(code, clues, {})), references, trusted);
    for (const std::size_t at : scan.FindTraps()) {
      const Instruction instruction = scan.InstructionAt(at);
      const abi::Address address = clues.base + at;
      if (scan.MayChange(at)) {
        if (traps.empty() || traps.back().end != address) traps.push_back({address, address});
        traps.back().end += instruction.length;
      } else if (!instruction.traps_unpatched && !section.range.Contains(address)) {
        const auto found = std::ranges::find_if(sections, [&](const auto& s) { return s.range.Contains(address); });
        section = found != sections.end() ? *found : LinkedSection{{address, address + 1}, "the program", "padding"};
        std::string& refusal = refusals[ShortNameOf(section)];
        if (refusal.empty()) refusal = DescribeRefusal(program, section, address, instruction, scan.IsForeign(at));
      }
    }
  }
  if (refusals.empty()) return traps;
  std::string message = "the program cannot be made repeatable";
  for (const auto& [file, refusal] : refusals) message += "\n" + refusal;
  return Fail(ErrorKind::kBadInput, "{}", message);
}

}  // namespace tine
