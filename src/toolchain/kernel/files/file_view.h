#pragma once

#include <cstring>
#include "toolchain/kernel/files/contents.h"

namespace tine::kernel {

// Reads many small parts of a file, with no call to the host for each. A process has one at a time.
class FileView {
 public:
  // A file of more than kFileViewBytes seems to end there.
  explicit FileView(Contents& file);

  std::uint64_t size() const { return place_.size; }
  // It stops at the end.
  std::span<const std::uint8_t> Bytes(std::uint64_t offset, std::uint64_t count) const;
  // Zeros, if that is not all in the file.
  template <class T>
  T ValueAt(std::uint64_t offset) const {
    T value{};
    if (const std::span bytes = Bytes(offset, sizeof value); bytes.size() == sizeof value)
      std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

 private:
  Contents::Place place_;
};

}  // namespace tine::kernel
