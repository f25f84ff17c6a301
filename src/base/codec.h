// The one encoding for all that is hashed, stored or sent. Equal values give equal bytes, on any host.
//
//   unsigned, bool, enum     LEB128, shortest form     signed      zigzag, then LEB128
//   string, vector, map      count, then elements      double      its bits, as an unsigned
//   optional, shared_ptr     0, or 1 and the value     variant     index, then the value
//   array, pair              the elements              struct      its TINE_FIELDS, in order
//
// An outermost struct is preceded by the TINE_ADDED_FIELDS that are set in it, or in any struct within it, if there are
// any. docs/formats/encoding.md has their layout.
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
#include "base/check.h"
#include "base/error.h"
#include "base/fields.h"

namespace tine {

template <class T>
concept HasFields = requires(const T& value) { value.Fields(); };

template <class T>
concept HasAddedFields = requires(const T& value) { value.AddedFields(); };

// Begins the added fields. It is zero in two bytes, which is not the shortest form of any number.
inline constexpr std::array<std::uint8_t, 2> kAddedFieldsMark = {0x80, 0};

// Such a value may begin like that mark. So a struct that does is never the outermost, though its fields may be.
template <class T>
inline constexpr bool kBeginsWithRawBytes = false;
template <std::size_t N>
inline constexpr bool kBeginsWithRawBytes<std::array<std::uint8_t, N>> = true;
template <class First, class Second>
inline constexpr bool kBeginsWithRawBytes<std::pair<First, Second>> = kBeginsWithRawBytes<std::remove_cv_t<First>>;
template <class First, class... Rest>
inline constexpr bool kBeginsWithRawBytes<std::tuple<const First&, Rest...>> = kBeginsWithRawBytes<First>;
template <HasFields T>
inline constexpr bool kBeginsWithRawBytes<T> = kBeginsWithRawBytes<decltype(std::declval<const T&>().Fields())>;

template <HasAddedFields T>
auto DefaultAddedFields() {
  static const T* const defaults = new T{};  // Never destroyed: other threads may be encoding at exit.
  return defaults->AddedFields();
}

class Encoder {
 public:
  enum class Which : std::uint8_t { kAll, kFixed };
  explicit Encoder(Which fields = Which::kAll) : fields_(fields) {}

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
  template <HasFields T>
  void Put(const T& value) {
    if constexpr (kBeginsWithRawBytes<T>) {
      // Put such a struct inside another, or put another field first.
      if constexpr (HasAddedFields<T>) CHECK(in_struct_ || fields_ == Which::kFixed);
      PutStruct(value);
    } else {
      const std::size_t start = out_.size();
      const bool is_outermost = !std::exchange(in_struct_, true);
      if (is_outermost) structs_passed_ = 0;
      PutStruct(value);
      if (!is_outermost) return;
      in_struct_ = false;
      if (!added_.empty()) InsertAddedFields(start);
    }
  }

 private:
  template <class T>
  void PutStruct(const T& value) {
    ++structs_passed_;
    if constexpr (HasAddedFields<T>) {
      if (fields_ == Which::kAll) NoteAddedFields(value);
    }
    std::apply([&](const auto&... fields) { (this->Put(fields), ...); }, value.Fields());
  }
  template <class T>
  void NoteAddedFields(const T& value) {
    Encoder own;
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      (own.PutUnlessDefault(I, std::get<I>(value.AddedFields()), std::get<I>(DefaultAddedFields<T>())), ...);
    }(std::make_index_sequence<std::tuple_size_v<decltype(value.AddedFields())>>());
    Append(own.out_, value.unknown_fields.bytes());
    if (!own.out_.empty()) NoteStruct(own.out_);
  }
  template <class T>
  void PutUnlessDefault(std::size_t number, const T& field, const T& by_default) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      if (field == by_default) return;
    } else if constexpr (std::ranges::sized_range<T>) {
      if (std::ranges::empty(field) && std::ranges::empty(by_default)) return;
    } else if constexpr (requires { field.has_value(); }) {
      if (!field && !by_default) return;
    }
    Encoder set;
    Encoder unset;
    set.Put(field);
    unset.Put(by_default);
    if (set.out_ == unset.out_) return;
    Put(number);
    Put(set.out_);
  }
  void NoteStruct(ByteView added_fields);
  void InsertAddedFields(std::size_t at);

  void PutCounted(const auto& values) {
    Put(values.size());
    for (const auto& value : values) Put(value);
  }
  void PutNullable(const auto& value) {
    Put(static_cast<bool>(value));
    if (value) Put(*value);
  }

  Which fields_;
  Bytes out_;
  bool in_struct_ = false;
  Bytes added_;                     // Of the outermost struct, so far.
  std::size_t structs_passed_ = 0;  // Since the last one that is in `added_`.
};

// Each Get returns false if the input is malformed.
class Decoder {
 public:
  // An element of one byte may take a hundred in memory. `element_bytes` is how much all of them together may take.
  explicit Decoder(ByteView in, std::size_t element_bytes = SIZE_MAX) : in_(in), element_bytes_(element_bytes) {}
  bool done() const { return in_.empty(); }
  ByteView rest() const { return in_; }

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
    for (std::size_t got = 1; got <= count; ++got) {
      std::pair<K, V> entry;
      if (!Get(entry)) return false;
      values.insert(values.end(), std::move(entry));  // They are encoded in order, so this needs no search.
      if (values.size() != got) return false;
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
  template <HasFields T>
  bool Get(T& value) {
    if (kBeginsWithRawBytes<T> || in_struct_) return GetStruct(value);
    structs_to_added_ = kNever;
    if (AtAddedFields() && !BeginAddedFields()) return false;
    in_struct_ = true;
    const bool got = GetStruct(value);
    in_struct_ = false;
    return std::exchange(structs_to_added_, kNever) == kNever && got;
  }

  // For a reader that takes the next struct's fixed fields one by one. The bytes passed over; none if malformed.
  ByteView SkipAddedFields();

 private:
  static constexpr std::size_t kNever = SIZE_MAX;

  template <class T>
  bool GetStruct(T& value) {
    ByteView added;
    if (structs_to_added_ != kNever && !PassStruct(added)) return false;
    if constexpr (HasAddedFields<T>) {
      if (!GetAddedFields(added, value)) return false;
    }
    if (!std::apply([&](auto&... fields) { return (this->Get(fields) && ...); }, value.Fields())) return false;
    if constexpr (requires { value.Valid(); }) return value.Valid();
    return true;
  }
  template <class T>
  bool GetAddedFields(ByteView added, T& value) {
    value.AddedFields() = DefaultAddedFields<T>();
    const bool got = [&]<std::size_t... I>(std::index_sequence<I...>) {
      return (GetIfNext(added, I, std::get<I>(value.AddedFields())) && ...);
    }(std::make_index_sequence<std::tuple_size_v<decltype(value.AddedFields())>>());
    value.unknown_fields = UnknownFields(added);
    return got;
  }
  bool GetIfNext(ByteView& added, std::size_t wanted, auto& field) {
    Decoder fields(added);
    std::size_t number = 0;
    ByteView bytes;
    if (!fields.Get(number) || number != wanted || !fields.Get(bytes)) return true;
    added = fields.in_;
    Decoder one(bytes, element_bytes_);
    return one.Get(field) && one.done() && (element_bytes_ = one.element_bytes_, true);
  }
  bool AtAddedFields() const {
    return in_.size() > 1 && in_[0] == kAddedFieldsMark[0] && in_[1] == kAddedFieldsMark[1];
  }
  bool BeginAddedFields();
  // Gives the added fields of the struct that begins here, which are well formed, if it has any.
  bool PassStruct(ByteView& added);
  bool FindNextStruct();

  // Every element takes at least a byte, so no count can exceed what was sent.
  bool GetCount(std::size_t& count) { return Get(count) && count <= in_.size(); }
  bool Afford(std::size_t bytes) { return bytes <= element_bytes_ && (element_bytes_ -= bytes, true); }
  ByteView TakeBytes(std::size_t size) { return std::exchange(in_, in_.subspan(size)).first(size); }

  ByteView in_;
  std::size_t element_bytes_;
  bool in_struct_ = false;
  ByteView added_;  // What is left of the outermost struct's.
  std::size_t structs_to_added_ = kNever;
};

Bytes Encode(const auto&... values) {
  Encoder encoder;
  (encoder.Put(values), ...);
  return std::move(encoder).Take();
}

// Without added fields, so that every release gives the same bytes. It decodes as if they had their defaults.
Bytes EncodeFixed(const auto&... values) {
  Encoder encoder(Encoder::Which::kFixed);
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
