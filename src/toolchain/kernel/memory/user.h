// The command's memory, as system calls reach it. Each access is checked against the kernel's own map, so a bad pointer
// gives EFAULT and never a fault of the host's.
#pragma once

#include <sys/uio.h>
#include <optional>
#include <span>
#include <string>
#include <vector>
#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {

Result<> CopyFromUser(void* to, Address from, std::size_t size);
Result<> CopyToUser(Address to, const void* from, std::size_t size);
// Without its NUL. ENAMETOOLONG if that is not among the first `most_bytes`.
Result<std::string> ReadString(Address address, std::size_t most_bytes = 4096);

// A system call's argument that points to a T.
template <class T>
struct User {
  explicit operator bool() const { return address != 0; }
  User operator+(std::size_t count) const { return {address + count * sizeof(T)}; }

  Result<T> Load() const {
    T value;
    TRY(CopyFromUser(&value, address, sizeof value));
    return value;
  }
  // These two give zero, as most calls that end with them do.
  CallResult Store(const T& value) const {
    TRY(CopyToUser(address, &value, sizeof value));
    return 0;
  }
  CallResult StoreUnlessNull(const T& value) const { return address != 0 ? Store(value) : 0; }

  Address address = 0;
};

// The buffers of a read or a write, as far as they can be reached, and a position in them.
class Buffers {
 public:
  // `access` is PROT_WRITE for those that are to be filled.
  static Result<Buffers> Of(Address address, std::uint64_t size, int access);
  static Result<Buffers> OfVector(User<iovec> vector, std::uint64_t count, int access);
  // The kernel's own.
  explicit Buffers(std::span<char> bytes) : pieces_{bytes}, wanted_(bytes.size()), size_(bytes.size()) {}

  // How many bytes are left that were asked for, and that can be reached.
  std::uint64_t wanted() const { return wanted_; }
  std::uint64_t size() const { return size_; }
  // How many can be moved, of `available`. EFAULT if that is none only because of a bad pointer.
  Result<std::uint64_t> Limit(std::uint64_t available) const;

  // These move the position on. There must be that many bytes left.
  std::span<char> NextPiece(std::uint64_t most);
  void Skip(std::uint64_t count);
  void Put(std::string_view bytes);
  std::string Take(std::uint64_t count);

 private:
  Buffers() = default;
  void Add(Address address, std::uint64_t size, int access);

  std::vector<std::span<char>> pieces_;
  std::size_t next_ = 0;
  std::uint64_t wanted_ = 0;
  std::uint64_t size_ = 0;
};

}  // namespace tine::kernel
