#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "abi/descriptor.h"
#include "base/bytes.h"
#include "base/error.h"

namespace tine {

struct Segment {
  enum class Access : std::uint8_t { kRead, kExecute, kWrite };
  abi::Range range;  // Whole blocks.
  Access access = Access::kRead;
  ByteView bytes;  // The start of the range, with unrepeatable instructions patched. The rest is zero.
};

struct Symbol {
  std::string name;  // Demangled.
  std::uint64_t offset = 0;
  bool function_local_static = false;  // Such a variable, or its guard.
};

// A program file that has been checked and scanned. Immutable and thread-safe.
class Program {
 public:
  // kBadInput if it is not a whole Tine program; kAbort if it was built for other rules.
  static Result<std::shared_ptr<const Program>> Load(Bytes file);

  const abi::Descriptor& descriptor() const;
  std::span<const Segment> segments() const;  // In address order.

  // The variable or function at an address.
  std::optional<Symbol> SymbolAt(abi::Address address) const;
  // "in main at prog.cc:12", or as much of that as the file tells. The same on every host.
  std::string DescribeCode(abi::Address address) const;
};

}  // namespace tine
