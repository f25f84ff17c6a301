// Lets a test that tine-c++ compiled run as an ordinary process: it gets marks, a tick counter, and a stack low enough
// to have marks too.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace tine {

// Which bytes of an object `action` marks, as in "..XX".
std::string MarksOf(const void* object, std::size_t size_bytes, const std::function<void()>& action);
std::string MarksOf(const auto& object, const std::function<void()>& action) {
  return MarksOf(&object, sizeof object, action);
}

// How many ticks `action` takes, or kOutOfTicks if more than a million.
inline constexpr std::int64_t kOutOfTicks = -1;
std::int64_t TicksOf(void (*action)());

// The same in units of work, for an action that ends.
std::uint64_t WorkOf(const std::function<void()>& action);

// Its argument, which the optimiser no longer knows.
template <class T>
T Opaque(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

}  // namespace tine
