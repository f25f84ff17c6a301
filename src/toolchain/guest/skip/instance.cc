#include "toolchain/guest/skip/instance.h"

#include <algorithm>

namespace tine::guest::skip {

using abi::skip::BlockLayout;
using abi::skip::Scope;

Instance::Instance(const abi::skip::Function& function, abi::Address module)
    : module(module),
      function(function),
      wirings(function.chunk_count),
      storage_(BlockLayout::Aligned(layout().locals() + function.locals_bytes) + BlockLayout::kAlignment) {
  block = reinterpret_cast<std::uint8_t*>(BlockLayout::Aligned(reinterpret_cast<abi::Address>(storage_.data())));
  epoch = reinterpret_cast<std::uint64_t*>(block + layout().epoch());
  static constexpr std::uint64_t kNeverAsleep = kAwake;
  std::ranges::fill(callees_flags(), &kNeverAsleep);
  for (std::uint32_t i = 0; i < function.chunk_count; ++i) {
    new (&chunks()[i]) ChunkState{.flag = &flags()[i], .instance = this, .number = i};
  }
}

abi::Address Instance::AddressOf(std::int64_t base) const {
  if (base == Scope::kSelf) return module;
  if (base == Scope::kLocals) return reinterpret_cast<abi::Address>(block) + layout().locals();
  return *reinterpret_cast<abi::Address*>(module + base);
}

}  // namespace tine::guest::skip
