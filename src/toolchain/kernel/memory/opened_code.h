#pragma once

#include <map>
#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/cpu/sweep.h"

namespace tine::kernel {

// The parts of an address space that have been made ready to run where they lie: their traps are `hlt`, and the host
// may run their pages that are not in doubt. A part is opened when its first instruction is run, by either engine, so
// that a command that reads its own code cannot tell them apart.
class OpenedCode {
 public:
  // From `begin` to `end` is a private mapping of some of the chunk that is at `chunk`, or would be.
  void Open(Address begin, Address end, Address chunk, std::shared_ptr<const SweptChunk> swept);
  // All of them, once they have been mapped anew.
  void OpenAgain();
  // Puts back every part that overlaps that range. False if there was none.
  bool Close(Address begin, Address end);

  bool IsOpen(Address address) const { return Find(address) != nullptr; }
  bool RunsInPlace(Address address) const;
  // What the `hlt` there stands for, if it is not the command's own.
  std::uint8_t OriginalOfTrap(Address address) const;
  // Before the instruction under that `hlt` is translated: if it is a guard, its pages no longer run in place.
  void PassGuard(Address address) const;

  static constexpr std::uint8_t kTrap = 0xf4;

 private:
  struct Part {
    Address begin = 0;
    Address chunk = 0;
    std::shared_ptr<const SweptChunk> swept;
  };

  const Part* Find(Address address) const;

  std::map<Address, Part> parts_;  // By their ends.
};

}  // namespace tine::kernel
