#include "toolchain/kernel/memory/file_mappings.h"

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

constinit const Inode* changed_file = nullptr;

// Each is an address, and what must be mapped anew there.
std::vector<std::pair<Address, Region>> StaleParts(const AddressSpace& space) {
  std::vector<std::pair<Address, Region>> parts;
  const std::uint64_t end = PageEnd(changed_file->contents.size());
  for (const auto& [begin, region] : space.regions()) {
    if (region.file.get() != changed_file) continue;
    const std::uint64_t within = end - std::min(end, region.offset);
    const bool shows_image = region.host_file != abi::command::kSharedFile;
    if (region.is_past_end ? within > 0 : shows_image) {
      parts.emplace_back(begin, region);
    } else if (!region.is_past_end && within < region.end - begin) {
      parts.emplace_back(begin + within, region).second.offset += within;
    }
  }
  return parts;
}

// Those pages of a private mapping of an image that its process has changed, as far as the file now reaches.
std::map<Address, std::string> ChangedPages(Address begin, const Region& region) {
  std::map<Address, std::string> pages;
  if (region.is_past_end || !region.MayHaveOwnPages() || region.host_file == abi::command::kSharedFile) return pages;
  std::ignore = ThisSpace().Protect(begin, region.end, PROT_READ);
  std::string original(kPageBytes, '\0');
  for (Address at = begin; at < region.end && region.offset + (at - begin) < changed_file->contents.size();
       at += kPageBytes) {
    Transfer(SYS_pread64, region.host_file, original.data(), kPageBytes,
             region.host_start + region.offset + (at - begin));
    const std::string_view page(reinterpret_cast<const char*>(at), kPageBytes);
    if (page != original) pages.emplace(at, page);
  }
  return pages;
}

void MapStaleParts() {
  for (auto& [begin, region] : StaleParts(ThisSpace())) {
    const std::map<Address, std::string> pages = ChangedPages(begin, region);
    const int protection = region.protection;
    if (!pages.empty()) region.protection = PROT_READ | PROT_WRITE;
    ThisSpace().Map(begin, region);
    for (const auto& [at, bytes] : pages) bytes.copy(reinterpret_cast<char*>(at), kPageBytes);
    std::ignore = ThisSpace().Protect(begin, region.end, protection);
  }
}

}  // namespace

ChangeOfMappedFile::ChangeOfMappedFile(Inode& file)
    : file_(file), old_end_(PageEnd(file.contents.size())), had_changed_(file.contents.has_changed()) {}

ChangeOfMappedFile::~ChangeOfMappedFile() {
  const bool is_alike = old_end_ == PageEnd(file_.contents.size()) && had_changed_ == file_.contents.has_changed();
  if (file_.mappings.expired() || is_alike) return;
  changed_file = &file_;
  for (const auto& [id, process] : AllProcesses()) {
    // What an exec has left behind is never looked at again.
    if (process->space && !process->next_program && !StaleParts(*process->space).empty())
      RunInProcessOf(*process->space, MapStaleParts);
  }
}

Address BottomOfUsedStack() {
  constexpr std::uint64_t kSpareBytes = 128 << 10;  // Linux starts a stack with as much.
  const Address bottom = ThisSpace().stack_bottom;
  Address lowest = kStackTop;
  for (const Thread* thread : ThisProcess().threads) {
    if (thread->registers[kRsp] >= bottom - kPageBytes) lowest = std::min(lowest, thread->registers[kRsp]);
  }
  return std::max(bottom, lowest - kSpareBytes);
}

}  // namespace tine::kernel
