// What the scale benchmarks share: data that cannot be compressed but can be checked anywhere, and phases.
#pragma once

#include <tine/tine.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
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

inline void Require(bool condition) {
  if (!condition) throw std::runtime_error("wrong answer");
}

inline double Seconds(std::chrono::system_clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Times `work`, tells the driver, and waits for its go-ahead, so that it can read the nodes' counters between phases.
void Phase(const char* name, auto work) {
  const auto start = tine::io::now();
  work();
  std::printf("phase %s %.6f\n", name, Seconds(tine::io::now() - start));
  std::fflush(stdout);
  std::getchar();
}
