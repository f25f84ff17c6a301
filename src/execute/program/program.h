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

  // What the scan of a program of rules 10 changed: places in its image, and their new bytes.
  using Scan = std::vector<std::pair<std::uint64_t, std::uint8_t>>;
  struct Source {
    std::uint64_t file_bytes = 0;
    std::function<Result<Bytes>(std::uint64_t offset, std::uint64_t size)> read;
    // Asked before much is read, with about how much memory the program will take. An error ends the loading.
    std::function<Result<>(std::uint64_t memory_bytes)> admit;
    std::optional<Scan>
        scan;  // If this build has made one of this file, it is believed. One that is made is left here.
  };
  // As Load, but of the debug information it reads only the line tables, and of the checksum it checks only what is
  // loaded.
  static Result<std::shared_ptr<const Program>> LoadToRun(Source& source, const std::stop_token& stop);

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
  Program(std::vector<Bytes> pieces, ElfFile elf);
  static Result<std::shared_ptr<const Program>> Build(std::vector<Bytes> pieces, ElfFile elf, std::optional<Scan>& scan,
                                                      const std::stop_token& stop);
  Result<> BuildImage(std::optional<Scan>& scan, const std::stop_token& stop);

  std::vector<Bytes> pieces_;  // Of the file, which `elf_` views.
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
