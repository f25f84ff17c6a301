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
    may_change_ |= region->MayChange();
    end_ = page + kPageBytes;
  }
}

DecodedInstruction Fetcher::At(Address pc) const {
  const std::span code(reinterpret_cast<const std::uint8_t*>(pc), end_ - pc);
  if (code.empty() || code[0] != OpenedCode::kTrap) return Decode(code);
  std::array<std::uint8_t, DecodedInstruction::kMostBytes> original{};
  const std::size_t size = std::min(original.size(), code.size());
  std::copy_n(code.begin(), size, original.begin());
  ThisSpace().opened_code().PassGuard(pc);
  original[0] = ThisSpace().opened_code().OriginalOfTrap(pc);
  return Decode(std::span(original).first(size));
}

}  // namespace tine::kernel
