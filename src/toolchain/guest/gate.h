// The runtime's only way out of the sandbox. abi/calls.h describes each call.
#pragma once

#include <cstdint>
#include <ranges>
#include <string_view>

#include "abi/calls.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

using abi::Call;

inline std::uint64_t CallNode(Call call, const void* arguments = nullptr) {
  return reinterpret_cast<std::uint64_t (*)(Call, const void*)>(abi::kGate)(call, arguments);
}

template <class Arguments>
  requires(!std::is_pointer_v<std::remove_reference_t<Arguments>>)
std::uint64_t CallNode(Call call, Arguments&& arguments) {
  return CallNode(call, &arguments);
}

inline abi::Address AddressOf(const void* pointer) { return reinterpret_cast<abi::Address>(pointer); }

template <std::ranges::contiguous_range Elements>
abi::Array<std::ranges::range_value_t<Elements>> ArrayOf(const Elements& elements) {
  return {AddressOf(std::ranges::data(elements)), std::ranges::size(elements)};
}

// Adds a line to the result's warnings. Repeats are dropped, and no kind can crowd out another.
inline void Warn(std::string_view text, abi::Warn::Kind kind = abi::Warn::Kind::kCall) {
  CallNode(Call::kWarn, abi::Warn{ArrayOf(text), kind});
}

inline void TakeAnswer(void* into, std::uint64_t size_bytes) {
  if (size_bytes != 0) CallNode(Call::kTakeAnswer, abi::Buffer{AddressOf(into), size_bytes});
}

// The result is aligned to 8.
inline PrivateVector<char> TakeAnswer(std::uint64_t size_bytes) {
  PrivateVector<char> answer(size_bytes);
  TakeAnswer(answer.data(), size_bytes);
  return answer;
}

// For an answer that is texts, each ending in NUL.
inline PrivateVector<PrivateString> TakeTexts(std::uint64_t size_bytes) {
  const PrivateVector<char> answer = TakeAnswer(size_bytes);
  PrivateVector<PrivateString> texts;
  for (std::size_t i = 0; i < answer.size(); i += texts.back().size() + 1) texts.emplace_back(&answer[i]);
  return texts;
}

}  // namespace tine::guest
