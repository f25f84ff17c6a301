#pragma once

#include <optional>
#include <string>
#include <vector>
#include "toolchain/kernel/core/layout.h"

namespace tine::kernel {

// Bytes of this process's memory whose changes a debugger wants to know of. Translated code runs with their pages
// guarded against writing, and an instruction that faults on one is then run by itself.
class Watches {
 public:
  // False if there are too many, or it is too long. Bytes that cannot be read yet count as zeros.
  bool Add(Address address, std::uint64_t size);
  void Remove(Address address, std::uint64_t size);

  // The address of one whose bytes are not as they were last seen. They now have been.
  std::optional<Address> TakeChange();

  void SetGuarded(bool is_guarded) const;
  bool IsOnGuardedPage(Address address) const;

 private:
  struct Watch {
    Address address = 0;
    std::string bytes;
  };

  std::vector<Watch> watches_;
};

}  // namespace tine::kernel
