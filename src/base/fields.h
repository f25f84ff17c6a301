// How a struct tells base/codec.h about its members. docs/formats/encoding.md has the rules for changing them.
#pragma once

#include <memory>
#include <tuple>

#include "base/bytes.h"

// Lists a struct's fixed fields, in their order in the encoding. Once a release has stored, sent or hashed the struct,
// this list never changes.
#define TINE_FIELDS(...) TINE_TIE_AS(Fields, __VA_ARGS__)

// Lists the fields that it has gained since. Only append to this list, and never change a default: a field that has its
// default is left out of the encoding. They are in no hash but HashWithAddedFields.
//
// It also declares a member that keeps whatever a later release has added, so it goes after the others. A record that
// nodes rewrite has it even while the list is empty.
#define TINE_ADDED_FIELDS(...)          \
  TINE_TIE_AS(AddedFields, __VA_ARGS__) \
  ::tine::UnknownFields unknown_fields = {};

// These are templates so that a file pays only for the tuples that it uses, which saves about a fifth of compiling. So
// a struct with fields cannot be local to a function. See journal/test-time.md.
#define TINE_TIE_AS(name, ...)           \
  template <class Tie = ::tine::LateTie> \
  auto name() {                          \
    return Tie::Of(__VA_ARGS__);         \
  }                                      \
  template <class Tie = ::tine::LateTie> \
  auto name() const {                    \
    return Tie::Of(__VA_ARGS__);         \
  }

namespace tine {

struct LateTie {
  template <class... T>
  static std::tuple<T&...> Of(T&... fields) {
    return std::tuple<T&...>(fields...);
  }
};

// Added fields that this build does not know, as they were encoded. There are seldom any, so it is only a pointer.
class UnknownFields {
 public:
  UnknownFields() = default;
  explicit UnknownFields(ByteView bytes) : bytes_(bytes.empty() ? nullptr : std::make_unique<Bytes>(ToBytes(bytes))) {}
  UnknownFields(const UnknownFields& other) : UnknownFields(other.bytes()) {}
  UnknownFields(UnknownFields&&) = default;
  UnknownFields& operator=(const UnknownFields& other) { return *this = UnknownFields(other); }
  UnknownFields& operator=(UnknownFields&&) = default;
  ~UnknownFields() = default;

  ByteView bytes() const { return bytes_ ? ByteView(*bytes_) : ByteView(); }
  bool operator==(const UnknownFields& other) const { return AsText(bytes()) == AsText(other.bytes()); }
  auto operator<=>(const UnknownFields& other) const { return AsText(bytes()) <=> AsText(other.bytes()); }

 private:
  std::unique_ptr<Bytes> bytes_;
};

}  // namespace tine
