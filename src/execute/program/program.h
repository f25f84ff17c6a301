#pragma once

#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>

#include "abi/descriptor.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/fd.h"
#include "base/memory/ledger.h"
#include "execute/program/elf_file.h"
#include "execute/program/instruction.h"
#include "execute/program/source_lines.h"
#include "execute/program/symbols.h"

namespace tine {

struct Segment {
  enum class Access : std::uint8_t { kRead, kExecute, kWrite };
  abi::Range range;  // Whole blocks.
  Access access = Access::kRead;
  ByteView bytes;                  // The start of the range, with unrepeatable instructions patched. The rest is zero.
  std::uint64_t image_offset = 0;  // Where those bytes are in Program::image().
};

// A program file that has been checked and scanned. Immutable and thread-safe.
class Program {
 public:
  // kBadInput if it is not a whole Tine program, or cannot be scanned; kAbort if it was built for other rules.
  static Result<std::shared_ptr<const Program>> Load(Bytes file, const std::stop_token& stop = {});
  // The same verdict, but for what only the scan finds.
  static Result<abi::Descriptor> Check(ByteView file);

  const ElfFile& elf() const { return elf_; }
  const abi::Descriptor& descriptor() const { return descriptor_; }
  std::span<const Segment> segments() const { return segments_; }  // In address order.
  // A read-only file for sandboxes to share. It holds the whole range of each segment that is not writable.
  const Fd& image() const { return image_; }

  bool IsCode(abi::Address address) const;
  // The instruction that the file has at an address of its code, as the scan judged it.
  Instruction InstructionAt(abi::Address address) const;
  // The bytes from an address on, as they were before the scan.
  ByteView OriginalAt(abi::Address address) const { return elf_.LoadedAt(address); }

  // The variable or function at an address.
  std::optional<Symbol> SymbolAt(abi::Address address) const { return symbols_.Find(address); }
  // "in main at prog.cc:12", or as much of that as the file tells. The same on every host.
  std::string DescribeCode(abi::Address address) const;

 private:
  Program(Bytes file, ElfFile elf);
  Result<> BuildImage(const std::stop_token& stop);

  Bytes file_;
  ElfFile elf_;
  SymbolTable symbols_;
  SourceLines lines_;
  abi::Descriptor descriptor_{};
  std::vector<Segment> segments_;  // One for each of elf_.loads.
  Fd image_;
  Mapping image_bytes_;
  ledger::Charge image_charge_{ledger::CurrentTag()};
};

}  // namespace tine
