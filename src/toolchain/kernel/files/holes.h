#pragma once

#include <cstdint>
#include <map>

namespace tine::kernel {

// The pages of a file that have never been written, as `du` and SEEK_HOLE see them. All offsets are of whole pages.
class Holes {
 public:
  void Add(std::uint64_t begin, std::uint64_t end);
  void Fill(std::uint64_t begin, std::uint64_t end);

  std::uint64_t bytes() const { return bytes_; }
  const std::map<std::uint64_t, std::uint64_t>& ends() const { return ends_; }  // By where each begins. No two touch.
  // The first byte from `offset` on that is in a hole, or UINT64_MAX; and the first that is in none.
  std::uint64_t NextHole(std::uint64_t offset) const;
  std::uint64_t NextData(std::uint64_t offset) const;

 private:
  std::map<std::uint64_t, std::uint64_t> ends_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tine::kernel
