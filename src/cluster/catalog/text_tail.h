#pragma once

#include <cstdint>
#include <deque>

#include "cluster/catalog/messages.h"

namespace tine {

// The latest text of a run's two streams, in the order of writing. Not thread-safe.
class TextTail {
 public:
  static constexpr std::size_t kMostBytes = 4 << 20;

  void Add(abi::Stream stream, ByteView text);
  TextPosition end() const { return end_; }
  // Whether all that follows `from` is here.
  bool Reaches(TextPosition from) const;
  // Puts in `news` the first `most_bytes` of what lies between those.
  void Read(TextPosition from, TextPosition to, std::uint64_t most_bytes, RunNews& news) const;

 private:
  // Text of one stream, with none of the other in between.
  struct Turn {
    abi::Stream stream{};
    TextPosition begin;
    Bytes text;
  };

  std::deque<Turn> turns_;
  TextPosition end_;
  std::size_t size_bytes_ = 0;  // With the turns' own, since each may have one byte.
};

}  // namespace tine
