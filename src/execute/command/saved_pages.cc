#include "execute/command/saved_pages.h"

#include <unistd.h>

#include <bit>

#include "base/error_code.h"
#include "execute/sandbox/private_pages.h"

namespace tine {
namespace {

using namespace abi::command;

constexpr std::uint64_t kPageBytes = SavedBlock::kPageBytes;
constexpr std::uint64_t kBlocksAtOnce = Exchange::kMostBytes / SavedBlock::kBytes;
constexpr std::uint64_t kExchangedBytesOffset = kExchangeOffset + sizeof(Exchange);
static_assert(kExchangedBytesOffset + Exchange::kMostBytes <= kExchangeEnd);
constexpr std::size_t kMostRanges = 1 << 17;
// Before Linux 6.7 each page of a range must be asked about, which takes a second for so many bytes.
constexpr std::uint64_t kMostBytesWithoutScan = 512ULL << 30;

std::uint64_t BlockOf(std::uint64_t address) { return address / SavedBlock::kBytes; }

void AddPage(Exchange& exchange, std::uint64_t address) {
  Pages* const last = exchange.run_count > 0 ? &exchange.runs[exchange.run_count - 1] : nullptr;
  if (last != nullptr && last->address + last->size == address) {
    last->size += kPageBytes;
  } else {
    exchange.runs.at(exchange.run_count++) = {address, kPageBytes};
  }
}

// `pages` ascend, and `bytes` are theirs. No block may have been begun before.
Result<> SaveBlocks(std::span<const std::uint64_t> pages, ByteView bytes, const SaveBlob& save, SavedBlocks& blocks) {
  while (!pages.empty()) {
    const std::uint64_t number = BlockOf(pages.front());
    SavedBlock& block = blocks[number];
    std::size_t count = 0;
    for (; count < pages.size() && BlockOf(pages[count]) == number; ++count) {
      block.pages |= 1U << pages[count] / kPageBytes % SavedBlock::kPages;
    }
    block.bytes = TRY(save(bytes.first(count * kPageBytes)));
    pages = pages.subspan(count);
    bytes = bytes.subspan(count * kPageBytes);
  }
  return {};
}

// Adds its pages to `exchange`, and returns their bytes.
Result<Bytes> ReadBlock(const SavedBlocks::value_type& numbered, const ReadSavedBlob& read, Exchange& exchange) {
  const auto& [number, block] = numbered;
  Bytes bytes = TRY(read(block.bytes));
  if (bytes.size() != std::popcount(block.pages) * kPageBytes || number >= BlockOf(kSharedFileBytes)) {
    return Fail(ErrorKind::kBadInput, ErrorCode::kBadCheckpoint, "its checkpoint is malformed");
  }
  for (std::uint64_t page = 0; page < SavedBlock::kPages; ++page) {
    if ((block.pages >> page & 1) != 0) AddPage(exchange, number * SavedBlock::kBytes + page * kPageBytes);
  }
  return bytes;
}

}  // namespace

Result<SavedBlocks> SaveSharedFile(const Fd& shared_file, const SaveBlob& save) {
  SavedBlocks blocks;
  std::vector<std::uint64_t> pages;
  Bytes bytes;
  const auto end_block = [&] { return SaveBlocks(std::exchange(pages, {}), std::exchange(bytes, {}), save, blocks); };
  for (off_t end = 0;;) {
    const off_t begin = lseek(shared_file.get(), end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO) break;
    end = begin < 0 ? begin : lseek(shared_file.get(), begin, SEEK_HOLE);
    if (end < 0) return FailWithErrno("cannot list a command's files");
    for (std::uint64_t at = begin, size = 0; std::cmp_less(at, end); at += size) {
      size = std::min(end - at, SavedBlock::kBytes - at % SavedBlock::kBytes);
      if (at >= kKernelBytes && at < kExchangeEnd) continue;
      if (!pages.empty() && BlockOf(pages.front()) != BlockOf(at)) TRY(end_block());
      for (std::uint64_t page = at; page < at + size; page += kPageBytes) pages.push_back(page);
      bytes.resize(bytes.size() + size);
      TRY(shared_file.ReadAt(at, std::span(bytes).last(size)));
    }
  }
  TRY(end_block());
  return blocks;
}

Result<> RestoreSharedFile(const CommandResumption& from, const Fd& shared_file) {
  Exchange exchange;
  for (const auto& block : from.state.shared_file) {
    exchange.run_count = 0;
    const Bytes bytes = TRY(ReadBlock(block, from.read, exchange));
    std::size_t done = 0;
    for (const auto& [offset, size] : std::span(exchange.runs).first(exchange.run_count)) {
      TRY(shared_file.WriteAt(offset, ByteView(bytes).subspan(std::exchange(done, done + size), size)));
    }
  }
  return {};
}

bool PageSaver::OnOwnPages(const Pages& pages) {
  constexpr std::uint64_t kAddressLimit = 0x7fff'ffff'f000;
  const std::uint64_t least = ranges_.empty() ? 0 : ranges_.back().address + ranges_.back().size;
  if (pages.address < least || pages.size > kAddressLimit || pages.address > kAddressLimit - pages.size ||
      (pages.address | pages.size) % kPageBytes != 0 || ranges_.size() == kMostRanges) {
    return false;
  }
  ranges_.push_back(pages);
  return true;
}

// A process that is killed meanwhile may seem to have fewer. It then never passes its turn on, so nothing is saved.
Result<bool> PageSaver::OnExchange(std::uint64_t space, pid_t process) {
  if (taken_ == asked_) {  // The last process has been told that there are no more.
    if (spaces_.size() == kMostProcesses || !spaces_.try_emplace(space).second) return false;
    pages_.clear();
    taken_ = asked_ = 0;
    if (status_) status_ = FindPages(process);
    ranges_.clear();
  } else {
    if (!spaces_.contains(space)) return false;
    status_ = TakeAsked(spaces_[space]);
  }
  TRY(AskForMore());
  return true;
}

Result<> PageSaver::FindPages(pid_t process) {
  const std::optional<PrivatePages> own = PrivatePages::OnlyToList(process);
  if (!own) return Fail(ErrorKind::kUnavailable, "this host does not tell which pages a command has written");
  std::uint64_t bytes = 0;
  for (const auto& [address, size] : ranges_) {
    if (!own->can_skip_holes() && (bytes += size) > kMostBytesWithoutScan) {
      return Fail(ErrorKind::kUnavailable, "the command has mapped too much to be searched before Linux 6.7");
    }
    TRY(own->FindWithoutMarks({address, address + size}, pages_));
  }
  return {};
}

Result<> PageSaver::TakeAsked(SavedBlocks& blocks) {
  const auto pages = std::span(pages_).subspan(taken_, asked_ - taken_);
  taken_ = asked_;
  Bytes bytes(pages.size() * kPageBytes);
  TRY(shared_file_.ReadAt(kExchangedBytesOffset, bytes));
  return SaveBlocks(pages, bytes, save_, blocks);
}

Result<> PageSaver::AskForMore() {
  Exchange exchange;
  for (std::uint64_t blocks = 0; status_ && asked_ < pages_.size(); ++asked_) {
    const bool begins_block = asked_ == taken_ || BlockOf(pages_[asked_]) != BlockOf(pages_[asked_ - 1]);
    if (begins_block && ++blocks > kBlocksAtOnce) break;
    AddPage(exchange, pages_[asked_]);
  }
  return shared_file_.WriteAt(kExchangeOffset, BytesOf(exchange));
}

Result<std::map<std::uint64_t, SavedBlocks>> PageSaver::Finish() && {
  TRY(status_);
  return std::move(spaces_);
}

Result<bool> PageRestorer::OnExchange(std::uint64_t space, pid_t /*process*/) {
  const auto blocks = from_.state.spaces.find(space);
  if (blocks == from_.state.spaces.end()) return false;
  if (std::exchange(space_, space) != space) next_block_ = 0;
  Exchange exchange;
  std::uint64_t offset = kExchangedBytesOffset;
  auto block = blocks->second.lower_bound(next_block_);
  for (std::uint64_t count = 0; count < kBlocksAtOnce && block != blocks->second.end(); ++count, ++block) {
    const Bytes bytes = TRY(ReadBlock(*block, from_.read, exchange));
    TRY(shared_file_.WriteAt(std::exchange(offset, offset + bytes.size()), bytes));
    next_block_ = block->first + 1;
  }
  TRY(shared_file_.WriteAt(kExchangeOffset, BytesOf(exchange)));
  return true;
}

}  // namespace tine
