// The one encoding for all that is hashed, stored or sent. Equal values give equal bytes, on any host.
//
//   unsigned, bool, enum     LEB128, shortest form     signed      zigzag, then LEB128
//   string, vector, map      count, then elements      double      its bits, as an unsigned
//   optional, shared_ptr     0, or 1 and the value     variant     index, then the value
//   array, pair              the elements              struct      its TINE_FIELDS, in order
//
// Decoding never trusts its input. An enum with a `kLast` is checked against it, and a struct with `bool Valid() const`
// is asked. Whoever stores or sends an encoding puts a version in front of it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <concepts>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"

namespace tine {

template <class T>
concept HasFields = requires(const T& value) { value.Fields(); };

class Encoder {
 public:
  std::size_t size_bytes() const { return out_.size(); }
  void Reserve(std::size_t size_bytes) { out_.reserve(size_bytes); }
  Bytes Take() && { return std::move(out_); }

  void Put(std::unsigned_integral auto number) {
    std::uint64_t rest = number;
    for (; rest >= 0x80; rest >>= 7) out_.push_back(static_cast<std::uint8_t>(rest | 0x80));
    out_.push_back(static_cast<std::uint8_t>(rest));
  }
  void Put(std::signed_integral auto number) {
    const std::int64_t wide = number;
    Put((static_cast<std::uint64_t>(wide) << 1) ^ static_cast<std::uint64_t>(wide >> 63));
  }
  void Put(double number) { Put(std::bit_cast<std::uint64_t>(number)); }
  template <class T>
    requires std::is_enum_v<T>
  void Put(T value) {
    Put(std::to_underlying(value));
  }
  template <class Rep, class Period>
  void Put(std::chrono::duration<Rep, Period> value) {
    Put(value.count());
  }
  void Put(ByteView bytes) {
    Put(bytes.size());
    Append(out_, bytes);
  }
  void Put(const Bytes& bytes) { Put(ByteView(bytes)); }
  void Put(const std::string& text) { Put(AsBytes(text)); }
  template <std::size_t N>
  void Put(const std::array<std::uint8_t, N>& bytes) {
    Append(out_, bytes);
  }
  template <class T>
  void Put(const std::vector<T>& values) {
    PutCounted(values);
  }
  template <class K, class V, class C>
  void Put(const std::map<K, V, C>& values) {
    PutCounted(values);
  }
  template <class A, class B>
  void Put(const std::pair<A, B>& pair) {
    Put(pair.first);
    Put(pair.second);
  }
  template <class T>
  void Put(const std::optional<T>& value) {
    PutNullable(value);
  }
  template <class T>
  void Put(const std::shared_ptr<const T>& value) {
    PutNullable(value);
  }
  template <class... Ts>
  void Put(const std::variant<Ts...>& value) {
    Put(value.index());
    std::visit([&](const auto& alternative) { this->Put(alternative); }, value);
  }
  void Put(const HasFields auto& value) {
    std::apply([&](const auto&... fields) { (this->Put(fields), ...); }, value.Fields());
  }

 private:
  void PutCounted(const auto& values) {
    Put(values.size());
    for (const auto& value : values) Put(value);
  }
  void PutNullable(const auto& value) {
    Put(static_cast<bool>(value));
    if (value) Put(*value);
  }

  Bytes out_;
};

// Each Get returns false if the input is malformed.
class Decoder {
 public:
  // An element of one byte may take a hundred in memory. `element_bytes` is how much all of them together may take.
  explicit Decoder(ByteView in, std::size_t element_bytes = SIZE_MAX) : in_(in), element_bytes_(element_bytes) {}
  bool done() const { return in_.empty(); }

  template <std::unsigned_integral T>
  bool Get(T& number) {
    std::uint64_t wide = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const std::uint8_t byte = TakeBytes(1)[0];
      wide |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      number = static_cast<T>(wide);
      return number == wide && (byte != 0 || shift == 0) && (shift < 63 || byte == 1);
    }
    return false;
  }
  template <std::signed_integral T>
  bool Get(T& number) {
    std::uint64_t zigzag = 0;
    if (!Get(zigzag)) return false;
    const auto wide = static_cast<std::int64_t>((zigzag >> 1) ^ -(zigzag & 1));
    number = static_cast<T>(wide);
    return number == wide;
  }
  bool Get(double& number) {
    std::uint64_t bits = 0;
    return Get(bits) && (number = std::bit_cast<double>(bits), true);
  }
  template <class T>
    requires std::is_enum_v<T>
  bool Get(T& value) {
    std::underlying_type_t<T> number{};
    if (!Get(number)) return false;
    value = static_cast<T>(number);
    if constexpr (requires { T::kLast; }) return value <= T::kLast;
    return true;
  }
  template <class Rep, class Period>
  bool Get(std::chrono::duration<Rep, Period>& value) {
    Rep count{};
    return Get(count) && (value = std::chrono::duration<Rep, Period>(count), true);
  }
  bool Get(Bytes& bytes) {
    std::size_t size = 0;
    return GetCount(size) && (bytes = ToBytes(TakeBytes(size)), true);
  }
  // A view of the input.
  bool Get(ByteView& bytes) {
    std::size_t size = 0;
    return GetCount(size) && (bytes = TakeBytes(size), true);
  }
  bool Get(std::string& text) {
    std::size_t size = 0;
    return GetCount(size) && (text = AsText(TakeBytes(size)), true);
  }
  template <std::size_t N>
  bool Get(std::array<std::uint8_t, N>& bytes) {
    return in_.size() >= N && (std::ranges::copy(TakeBytes(N), bytes.begin()), true);
  }
  template <class T>
  bool Get(std::vector<T>& values) {
    std::size_t count = 0;
    if (!GetCount(count) || !Afford(count * sizeof(T))) return false;
    values.clear();
    while (values.size() < count) {
      if (!Get(values.emplace_back())) return false;
    }
    return true;
  }
  template <class K, class V, class C>
  bool Get(std::map<K, V, C>& values) {
    std::size_t count = 0;
    if (!GetCount(count) || !Afford(count * sizeof(std::pair<K, V>))) return false;
    values.clear();
    while (values.size() < count) {
      std::pair<K, V> entry;
      if (!Get(entry) || !values.insert(std::move(entry)).second) return false;
    }
    return true;
  }
  template <class A, class B>
  bool Get(std::pair<A, B>& pair) {
    return Get(pair.first) && Get(pair.second);
  }
  template <class T>
  bool Get(std::optional<T>& value) {
    bool present = false;
    value.reset();
    return Get(present) && (!present || Get(value.emplace()));
  }
  template <class T>
  bool Get(std::shared_ptr<const T>& pointer) {
    std::optional<T> value;
    if (!Get(value)) return false;
    pointer = value ? std::make_shared<const T>(std::move(*value)) : nullptr;
    return true;
  }
  template <class... Ts>
  bool Get(std::variant<Ts...>& value) {
    std::size_t index = 0;
    return Get(index) && [&]<std::size_t... I>(std::index_sequence<I...>) {
      return ((index == I && Get(value.template emplace<I>())) || ...);
    }(std::index_sequence_for<Ts...>());
  }
  bool Get(HasFields auto& value) {
    if (!std::apply([&](auto&... fields) { return (this->Get(fields) && ...); }, value.Fields())) return false;
    if constexpr (requires { value.Valid(); }) return value.Valid();
    return true;
  }

 private:
  // Every element takes at least a byte, so no count can exceed what was sent.
  bool GetCount(std::size_t& count) { return Get(count) && count <= in_.size(); }
  bool Afford(std::size_t bytes) { return bytes <= element_bytes_ && (element_bytes_ -= bytes, true); }
  ByteView TakeBytes(std::size_t size) { return std::exchange(in_, in_.subspan(size)).first(size); }

  ByteView in_;
  std::size_t element_bytes_;
};

Bytes Encode(const auto&... values) {
  Encoder encoder;
  (encoder.Put(values), ...);
  return std::move(encoder).Take();
}

// `what` names the thing in the error message.
template <class T>
Result<T> Decode(ByteView bytes, std::string_view what, std::size_t element_bytes = SIZE_MAX) {
  Decoder decoder(bytes, element_bytes);
  T value{};
  if (!decoder.Get(value) || !decoder.done()) return Fail(ErrorKind::kBadInput, "malformed {}", what);
  return value;
}

}  // namespace tine
