#pragma once

#include <chrono>
#include <cstdint>
#include <map>

namespace tine {

// How long a task was held while a tool was confirmed, and the processor time that the tool used meanwhile.
struct Hold {
  std::chrono::nanoseconds time{}, work{};

  void operator+=(const Hold& other) {
    time += other.time;
    work += other.work;
  }
};

// The holds of one tool that its task would otherwise have been spared. Once it takes something that the tool wrote
// after a hold, it would have had to wait for that long anyway.
class Holds {
 public:
  void Add(Hold hold, std::uint64_t unread_bytes) { by_bytes_written_[bytes_read_ + unread_bytes] += hold; }

  void NoteRead(std::uint64_t size_bytes) {
    bytes_read_ += size_bytes;
    by_bytes_written_.erase(by_bytes_written_.begin(), by_bytes_written_.lower_bound(bytes_read_));
  }

  Hold Total() const {
    Hold total;
    for (const auto& [bytes_written, hold] : by_bytes_written_) total += hold;
    return total;
  }

 private:
  std::uint64_t bytes_read_ = 0;
  std::map<std::uint64_t, Hold> by_bytes_written_;
};

}  // namespace tine
