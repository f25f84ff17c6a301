#include "toolchain/kernel/memory/user.h"

#include <cstring>

namespace tine::kernel {
namespace {

constexpr std::uint64_t kMostBytesInCall = 0x7fff'f000;
constexpr Address kEndOfLinuxAddresses = 0x7fff'ffff'f000;

}  // namespace

Result<> CopyFromUser(void* to, Address from, std::size_t size) {
  if (ThisSpace().Reach(from, size, PROT_READ) != size) return Error(EFAULT);
  std::memcpy(to, reinterpret_cast<const void*>(from), size);
  return {};
}

Result<> CopyToUser(Address to, const void* from, std::size_t size) {
  if (ThisSpace().Reach(to, size, PROT_WRITE) != size) return Error(EFAULT);
  std::memcpy(reinterpret_cast<void*>(to), from, size);
  return {};
}

Result<std::string> ReadString(Address address, std::size_t most_bytes) {
  const std::string_view text(reinterpret_cast<const char*>(address),
                              ThisSpace().Reach(address, most_bytes, PROT_READ));
  const std::size_t end = text.find('\0');
  if (end == text.npos) return Error(text.size() == most_bytes ? ENAMETOOLONG : EFAULT);
  return std::string(text.substr(0, end));
}

Result<Buffers> Buffers::Of(Address address, std::uint64_t size, int access) {
  if (size > kEndOfLinuxAddresses || address > kEndOfLinuxAddresses - size) return Error(EFAULT);
  Buffers buffers;
  buffers.Add(address, size, access);
  return buffers;
}

Result<Buffers> Buffers::OfVector(User<iovec> vector, std::uint64_t count, int access) {
  if (count > UIO_MAXIOV) return Error(EINVAL);
  Buffers buffers;
  for (std::uint64_t i = 0; i < count; ++i) {
    const iovec piece = TRY((vector + i).Load());
    if (static_cast<long>(piece.iov_len) < 0) return Error(EINVAL);
    buffers.Add(reinterpret_cast<Address>(piece.iov_base), piece.iov_len, access);
  }
  return buffers;
}

void Buffers::Add(Address address, std::uint64_t size, int access) {
  size = std::min(size, kMostBytesInCall - wanted_);
  const std::uint64_t reached = size_ == wanted_ ? ThisSpace().Reach(address, size, access) : 0;
  if (reached > 0) pieces_.emplace_back(reinterpret_cast<char*>(address), reached);
  wanted_ += size;
  size_ += reached;
}

Result<std::uint64_t> Buffers::Limit(std::uint64_t available) const {
  if (available > 0 && wanted_ > 0 && size_ == 0) return Error(EFAULT);
  return std::min(available, size_);
}

std::span<char> Buffers::NextPiece(std::uint64_t most) {
  std::span<char>& piece = pieces_[next_];
  const std::span<char> taken = piece.first(std::min<std::uint64_t>(most, piece.size()));
  piece = piece.subspan(taken.size());
  if (piece.empty()) ++next_;
  wanted_ -= taken.size();
  size_ -= taken.size();
  return taken;
}

void Buffers::Skip(std::uint64_t count) {
  while (count > 0) count -= NextPiece(count).size();
}

void Buffers::Put(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::span<char> piece = NextPiece(bytes.size());
    bytes.remove_prefix(bytes.copy(piece.data(), piece.size()));
  }
}

std::string Buffers::Take(std::uint64_t count) {
  std::string bytes;
  while (bytes.size() < count) {
    const std::span<char> piece = NextPiece(count - bytes.size());
    bytes.append(piece.data(), piece.size());
  }
  return bytes;
}

}  // namespace tine::kernel
