// Turns a fuzzer's input into values of any type that the codec knows. Numbers are mostly small, and hashes mostly name
// blobs that were drawn before, so that an input gets past the decoder and into what acts on it.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "data/store/file.h"
#include "data/workspace/range.h"

namespace tine::fuzz {

class Choices {
 public:
  explicit Choices(ByteView input) : input_(input.data(), input.size()) {}

  bool done() { return input_.remaining_bytes() == 0; }
  std::size_t Below(std::size_t bound) { return input_.ConsumeIntegralInRange<std::size_t>(0, bound - 1); }
  bool OneIn(std::size_t times) { return Below(times) == times - 1; }
  auto& OneOf(auto& values) { return values[Below(std::size(values))]; }
  // Small, or next to a power of two, or anything.
  std::uint64_t Number();
  // Perhaps with a few bytes changed, added or removed.
  Bytes Damage(Bytes bytes);

  // It need not be Valid.
  template <class T>
  T Any() {
    T value{};
    Fill(value);
    return value;
  }
  // What a node would have if someone had sent it Any<T>().
  template <class T>
  Result<T> Received() {
    return Decode<T>(Damage(Encode(Any<T>())), "value");
  }

  // From now on, Hashes and FileRefs may name the file.
  FileRef Keep(BlobSink& sink, ByteView bytes) { return files_.emplace_back(WriteFile(sink, bytes).value()); }

 private:
  template <class T>
    requires std::is_arithmetic_v<T> || std::is_enum_v<T>
  void Fill(T& number) {
    if constexpr (requires { T::kLast; }) {
      number = static_cast<T>(Below(std::to_underlying(T::kLast) + 1));
    } else {
      number = static_cast<T>(Number());
    }
  }
  template <class Rep, class Period>
  void Fill(std::chrono::duration<Rep, Period>& time) {
    time = std::chrono::duration<Rep, Period>(Any<Rep>());
  }
  void Fill(std::string& text) { text = input_.ConsumeBytesAsString(Below(8)); }
  void Fill(Bytes& bytes) { bytes = input_.ConsumeBytes<std::uint8_t>(Below(32)); }
  void Fill(Hash& hash) { hash = OneOf(files_).root; }
  void Fill(FileRef& file);
  void Fill(TaskId& task);
  void Fill(Mask& mask);
  void Fill(Range& range);

  template <class T>
  void Fill(std::vector<T>& values) {
    for (std::size_t count = Below(4); count > 0; --count) values.push_back(Any<T>());
  }
  template <class K, class V>
  void Fill(std::map<K, V>& values) {
    for (auto& entry : Any<std::vector<std::pair<K, V>>>()) values.insert(std::move(entry));
  }
  template <class A, class B>
  void Fill(std::pair<A, B>& pair) {
    pair = {Any<A>(), Any<B>()};
  }
  template <class T>
  void Fill(std::optional<T>& value) {
    if (OneIn(2)) value = Any<T>();
  }
  template <class T>
  void Fill(std::shared_ptr<const T>& pointer) {
    if (!OneIn(8)) pointer = std::make_shared<const T>(Any<T>());
  }
  template <class... Ts>
  void Fill(std::variant<Ts...>& value) {
    std::size_t index = Below(sizeof...(Ts));
    ((index-- == 0 ? void(value = Any<Ts>()) : void()), ...);
  }
  void Fill(HasFields auto& value) {
    std::apply([&](auto&... fields) { (this->Fill(fields), ...); }, value.Fields());
    if constexpr (requires { value.AddedFields(); }) {
      if (OneIn(2)) std::apply([&](auto&... fields) { (this->Fill(fields), ...); }, value.AddedFields());
    }
  }

  FuzzedDataProvider input_;
  std::vector<FileRef> files_ = {FileRef()};
};

}  // namespace tine::fuzz
