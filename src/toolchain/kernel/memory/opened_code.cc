#include "toolchain/kernel/memory/opened_code.h"

#include <sys/mman.h>
#include "toolchain/kernel/core/node.h"

namespace tine::kernel {
namespace {

void Protect(Address begin, Address end, int protection) {
  MustSucceed(HostCall(SYS_mprotect, begin, end - begin, protection), "protect memory");
}

}  // namespace

void OpenedCode::Open(Address begin, Address end, Address chunk, std::shared_ptr<const SweptChunk> swept) {
  if (!swept->traps.empty()) Protect(begin, end, PROT_READ | PROT_WRITE);
  for (const auto& [place, byte] : swept->traps) {
    if (chunk + place >= begin && chunk + place < end) *reinterpret_cast<std::uint8_t*>(chunk + place) = kTrap;
  }
  parts_[end] = {begin, chunk, std::move(swept)};
  for (Address run = begin, page = begin + kPageBytes; run < end; page += kPageBytes) {
    if (page < end && RunsInPlace(page) == RunsInPlace(run)) continue;
    Protect(run, page, RunsInPlace(run) ? PROT_READ | PROT_EXEC : PROT_READ);
    run = page;
  }
}

void OpenedCode::OpenAgain() {
  for (const auto& [end, part] : parts_) Open(part.begin, end, part.chunk, part.swept);
}

bool OpenedCode::Close(Address begin, Address end) {
  const std::size_t count = parts_.size();
  for (auto part = parts_.upper_bound(begin); part != parts_.end() && part->second.begin < end;
       part = parts_.erase(part)) {
    Protect(part->second.begin, part->first, PROT_READ);
    MustSucceed(HostCall(SYS_madvise, part->second.begin, part->first - part->second.begin, MADV_DONTNEED),
                "free memory");
  }
  return parts_.size() != count;
}

bool OpenedCode::RunsInPlace(Address address) const {
  const Part* const part = Find(address);
  return part != nullptr && (part->swept->doubtful_pages >> (address - part->chunk) / kPageBytes & 1) == 0;
}

std::uint8_t OpenedCode::OriginalOfTrap(Address address) const {
  const Part* const part = Find(address);
  if (part == nullptr) return kTrap;
  const auto found = part->swept->traps.find(address - part->chunk);
  return found != part->swept->traps.end() ? found->second : kTrap;
}

void OpenedCode::PassGuard(Address address) const {
  const Part* const part = Find(address);
  if (part == nullptr) return;
  const auto guard = part->swept->guards.find(address - part->chunk);
  if (guard == part->swept->guards.end()) return;
  part->swept->doubtful_pages |= guard->second;
  for (Address page = part->chunk; page < part->chunk + kSweepBytes; page += kPageBytes) {
    if (Find(page) == part && !RunsInPlace(page)) Protect(page, page + kPageBytes, PROT_READ);
  }
}

const OpenedCode::Part* OpenedCode::Find(Address address) const {
  const auto found = parts_.upper_bound(address);
  return found != parts_.end() && found->second.begin <= address ? &found->second : nullptr;
}

}  // namespace tine::kernel
