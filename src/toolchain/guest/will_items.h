// How lists are laid out in a will. Each ends aligned to 8.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

template <class T>
void Append(PrivateVector<char>& message, std::span<const T> items) {
  const auto* bytes = reinterpret_cast<const char*>(items.data());
  message.insert(message.end(), bytes, bytes + items.size_bytes());
}

template <class T>
std::span<const T> Consume(std::span<const char>& message, std::uint64_t count) {
  if (count > message.size() / sizeof(T)) FailTask("a child has damaged what Tine's runtime passes to its parent");
  const std::span items(reinterpret_cast<const T*>(message.data()), count);
  message = message.subspan(items.size_bytes());
  return items;
}

// With its length.
template <class T>
void AppendList(PrivateVector<char>& message, std::span<const T> items) {
  const std::uint64_t count = items.size();
  Append(message, std::span(&count, 1));
  Append(message, items);
}

template <class T>
std::span<const T> ConsumeList(std::span<const char>& message) {
  return Consume<T>(message, Consume<std::uint64_t>(message, 1).front());
}

inline void AppendText(PrivateVector<char>& message, std::string_view text) {
  AppendList<char>(message, text);
  message.resize(RoundUp(message.size(), 8));
}

inline std::string_view ConsumeText(std::span<const char>& message) {
  const std::uint64_t size_bytes = Consume<std::uint64_t>(message, 1).front();
  return {Consume<char>(message, RoundUp(size_bytes, 8)).data(), size_bytes};
}

}  // namespace tine::guest
