// Data and work for benchmarks: new on each run, impossible to compress or skip, and easy to check anywhere.
#pragma once

#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <stdexcept>

inline std::uint64_t Mix(std::uint64_t x) {
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}

// An endless row of bytes, new on each run.
class Noise {
 public:
  explicit Noise(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t Word(std::uint64_t index) const { return Mix(seed_ + index * 0x9e3779b97f4a7c15); }
  std::uint8_t Byte(std::uint64_t offset) const { return Word(offset / 8) >> offset % 8 * 8; }

  // Makes data[begin, end) the same bytes of the row.
  void Fill(std::uint8_t* data, std::uint64_t begin, std::uint64_t end) const {
    for (; begin < end && begin % 8 != 0; ++begin) data[begin] = Byte(begin);
    for (; begin + 8 <= end; begin += 8) {
      const std::uint64_t word = Word(begin / 8);
      std::memcpy(data + begin, &word, 8);
    }
    for (; begin < end; ++begin) data[begin] = Byte(begin);
  }

  // Throws unless they are. Returns how many it checked.
  std::uint64_t Check(const std::uint8_t* data, std::uint64_t begin, std::uint64_t end) const {
    std::uint64_t at = begin;
    std::uint64_t wrong = 0;
    for (; at < end && at % 8 != 0; ++at) wrong |= data[at] ^ Byte(at);
    for (std::uint64_t word = 0; at + 8 <= end; at += 8) {
      std::memcpy(&word, data + at, 8);
      wrong |= word ^ Word(at / 8);
    }
    for (; at < end; ++at) wrong |= data[at] ^ Byte(at);
    if (wrong != 0) throw std::runtime_error("wrong data");
    return end - begin;
  }

 private:
  std::uint64_t seed_;
};

// Memory that nobody has touched. It is never freed.
inline std::uint8_t* Untouched(std::uint64_t size_bytes) { return static_cast<std::uint8_t*>(std::malloc(size_bytes)); }

// Keeps a processor busy for about 4 ns a turn.
inline std::uint64_t Spin(std::uint64_t turns, std::uint64_t state) {
  while (turns-- > 0) state = Mix(state + 1);
  return state;
}

// Each doubling of `least` is a quarter as likely, up to 32 times.
inline std::uint64_t HeavyTailed(std::uint64_t least, std::uint64_t seed) {
  return least << std::countr_zero(Mix(seed) | 1 << 10) / 2;
}
