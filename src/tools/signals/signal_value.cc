#include "tools/signals/signal_value.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostWordsShown = 200;

std::string FormatWord(const Signal& signal, ByteView value) {
  if (signal.variable->kind == RtlVariable::Kind::kReal && value.size() == sizeof(double))
    return fmt::format("{}", ElementsOf<double>(value)[0]);
  std::string text = "0x";
  for (std::size_t digit = std::min<std::size_t>((signal.bits + 3) / 4, 2 * value.size()); digit-- > 0;) {
    text += "0123456789abcdef"[value[digit / 2] >> (digit % 2 * 4) & 15];
  }
  return text;
}

std::string FormatWords(const Signal& signal, std::size_t dimension, ByteView value, std::uint64_t& shown) {
  if (dimension == signal.variable->words.size()) {
    ++shown;
    return FormatWord(signal, value);
  }
  const std::uint64_t count = signal.variable->words[dimension].count, each_bytes = value.size() / count;
  std::string text;
  for (std::uint64_t i = 0; i < count; ++i) {
    text += i == 0 ? "{" : ", ";
    if (shown == kMostWordsShown) return text + "...}";
    text += FormatWords(signal, dimension + 1, value.subspan(i * each_bytes, each_bytes), shown);
  }
  return text + "}";
}

}  // namespace

Bytes ValueOf(const Signal& signal, ByteView stored) {
  if (!signal.is_part_of_word()) return ToBytes(stored);
  Bytes value(BytesForBits(signal.bits));
  for (std::uint32_t to = 0, from = signal.first_bit; to < signal.bits; ++to, ++from) {
    value[to / 8] |= (stored[from / 8] >> from % 8 & 1) << to % 8;
  }
  return value;
}

std::string FormatSignal(const Signal& signal, ByteView value) {
  std::uint64_t shown = 0;
  return FormatWords(signal, signal.indices, value, shown);
}

}  // namespace tine
