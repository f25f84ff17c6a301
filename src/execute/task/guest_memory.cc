#include "execute/task/guest_memory.h"

#include <algorithm>

namespace tine {
namespace {

[[noreturn]] void ThrowBadAccess(Address address) {
  throw TaskFault{fmt::format("bad access to address {:#x}, passed to a system call or to Tine", address)};
}

// How many of `size` bytes from `address` are in its block.
std::size_t PieceSize(Address address, std::uint64_t size) {
  if (address >= abi::kMemoryLimit) ThrowBadAccess(address);
  return std::min(size, kBlockBytes - address % kBlockBytes);
}

}  // namespace

void GuestMemory::CheckProtections(Range range, bool write) const {
  if (const std::optional<Address> address = pager_.protections().FindForbidden(range, write)) {
    throw TaskFault{
        fmt::format("bad access to the protected address {:#x}, passed to a system call or to memset", *address),
        SIGSEGV};
  }
}

Result<> GuestMemory::ForEachPiece(abi::Buffer buffer, const std::function<Result<>(ByteView)>& visit) const {
  for (auto [address, left] = buffer; left > 0;) {
    const std::size_t size = PieceSize(address, left);
    CheckProtections({address, address + size}, /*write=*/false);
    ByteView piece;
    if (const Segment* segment = map_.SegmentAt(address); segment && segment->access != Segment::Access::kWrite) {
      const std::size_t offset = address - segment->range.begin;
      piece = offset < segment->bytes.size() ? segment->bytes.subspan(offset) : ZeroBlock();
    } else {
      const Block* block = TRY(pager_.View(BlockOf(address)));
      if (block == nullptr) ThrowBadAccess(address);
      piece = ByteView(*block).subspan(address % kBlockBytes);
    }
    piece = piece.first(std::min(size, piece.size()));
    TRY(visit(piece));
    address += piece.size();
    left -= piece.size();
  }
  return {};
}

Result<> GuestMemory::Write(Address address, ByteView bytes) const {
  while (!bytes.empty()) {
    const std::size_t size = PieceSize(address, bytes.size());
    CheckProtections({address, address + size}, /*write=*/true);
    const std::uint32_t offset = address % kBlockBytes;
    Block* block = TRY(pager_.ViewToWrite(BlockOf(address), PagesOf(offset, offset + size)));
    if (block == nullptr) ThrowBadAccess(address);
    std::ranges::copy(bytes.first(size), block->begin() + offset);
    address += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<> GuestMemory::ReadInto(Address address, MutableByteView out) const {
  return ForEachPiece({address, out.size()}, [&](ByteView piece) -> Result<> {
    std::ranges::copy(piece, out.begin());
    out = out.subspan(piece.size());
    return {};
  });
}

Result<std::string> GuestMemory::ReadText(abi::Buffer buffer) const {
  const std::vector<char> text = TRY(Read(buffer));
  TRY(MakeRoom(text.size()));
  return std::string(text.begin(), text.end());
}

Result<std::string> GuestMemory::ReadName(abi::Buffer buffer) const {
  if (buffer.size > kMostNameBytes) {
    throw TaskFault{fmt::format("the name of a file has {} bytes; it may have {}", buffer.size, kMostNameBytes)};
  }
  return ReadText(buffer);
}

Result<RangeSet> GuestMemory::ReadRanges(abi::Array<abi::Range> array) const {
  RangeSet set;
  for (const abi::Range& range : TRY(Read(array))) {
    if (const Range part = Range(range).Intersect({0, abi::kMemoryLimit}); !part.empty()) set.ranges.push_back(part);
  }
  if (!set.Valid()) throw TaskFault{"the task passed its node ranges that are out of order"};
  return set;
}

}  // namespace tine
