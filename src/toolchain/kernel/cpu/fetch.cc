#include "toolchain/kernel/cpu/fetch.h"

#include <sys/mman.h>
#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {

Fetcher::Fetcher(Address address) : end_(address) {
  // The last instruction may end in the next page.
  for (const Address page : {PageStart(address), PageStart(address) + kPageBytes}) {
    Region* const region = ThisSpace().Find(page);
    if (region == nullptr || !region->Allows(PROT_EXEC)) return;
    region->NoteRun();
    may_change_ |= region->is_shared || (region->protection & PROT_WRITE) != 0;
    end_ = page + kPageBytes;
  }
}

DecodedInstruction Fetcher::At(Address pc) const {
  return Decode({reinterpret_cast<const std::uint8_t*>(pc), end_ - pc});
}

}  // namespace tine::kernel
