#pragma once

#include "tools/debug/debuggee.h"

namespace tine {

// All that gdb usually asks about a place that it only passes: the registers, the top of the stack, and what is
// watched. To bring an execution there would cost a whole checkpoint, for each instruction of a `reverse-next`.
class Glimpse {
 public:
  static Result<std::shared_ptr<const Glimpse>> Of(const Debuggee& debuggee, std::span<const Tracer::Watch> watches);

  ByteView registers() const { return registers_; }  // As ReadRegisters gives them.
  // Nothing, unless it has all of that.
  std::optional<Bytes> Read(abi::Address address, std::uint64_t size_bytes) const;
  std::optional<std::vector<Bytes>> ReadWatched(const Stops& stops) const;

 private:
  Bytes registers_;
  std::vector<std::pair<abi::Address, Bytes>> pieces_;
};

}  // namespace tine
