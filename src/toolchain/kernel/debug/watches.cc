#include "toolchain/kernel/debug/watches.h"

#include <algorithm>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostWatches = 256;
constexpr std::uint64_t kMostWatchedBytes = 64 << 10;

std::optional<std::string_view> BytesAt(Address address, std::uint64_t size) {
  if (ThisSpace().Reach(address, size, PROT_READ) != size) return std::nullopt;
  return std::string_view(reinterpret_cast<const char*>(address), size);
}

}  // namespace

bool Watches::Add(Address address, std::uint64_t size) {
  if (watches_.size() == kMostWatches || size > kMostWatchedBytes) return false;
  watches_.push_back({address, std::string(BytesAt(address, size).value_or(std::string(size, '\0')))});
  return true;
}

void Watches::Remove(Address address, std::uint64_t size) {
  const auto found = std::ranges::find_if(
      watches_, [&](const Watch& watch) { return watch.address == address && watch.bytes.size() == size; });
  if (found != watches_.end()) watches_.erase(found);
}

std::optional<Address> Watches::TakeChange() {
  for (Watch& watch : watches_) {
    const std::optional<std::string_view> bytes = BytesAt(watch.address, watch.bytes.size());
    if (!bytes || *bytes == watch.bytes) continue;
    watch.bytes = *bytes;
    return watch.address;
  }
  return std::nullopt;
}

void Watches::SetGuarded(bool is_guarded) const {
  for (const auto& [address, bytes] : watches_) {
    for (Address page = PageStart(address); page < address + bytes.size(); page += kPageBytes) {
      if (ThisSpace().Reach(page, 1, PROT_WRITE) == 0) continue;
      MustSucceed(HostCall(SYS_mprotect, page, kPageBytes, is_guarded ? PROT_READ : PROT_READ | PROT_WRITE),
                  "protect memory");
    }
  }
}

bool Watches::IsOnGuardedPage(Address address) const {
  return std::ranges::any_of(watches_, [&](const Watch& watch) {
    return address >= PageStart(watch.address) && address < PageEnd(watch.address + watch.bytes.size());
  });
}

}  // namespace tine::kernel
