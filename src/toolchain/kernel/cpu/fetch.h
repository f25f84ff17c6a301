#pragma once

#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/cpu/decoder.h"

namespace tine::kernel {

// Reads the command's instructions that start in one page, if it may run them.
class Fetcher {
 public:
  // The mappings that it looks at empty the code cache when they change.
  explicit Fetcher(Address address);

  // kCutShort if any of its bytes cannot be run.
  DecodedInstruction At(Address pc) const;
  // The first address that cannot be run.
  Address end() const { return end_; }
  // Whether those instructions can be written over without a call to the kernel.
  bool MayChange() const { return may_change_; }

 private:
  Address end_;
  bool may_change_ = false;
};

}  // namespace tine::kernel
