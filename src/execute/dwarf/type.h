#pragma once

#include <elfutils/libdw.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace tine {

// A C++ type, without its qualifiers and aliases. It is a view into a DwarfFile. A damaged file can describe a type
// that contains itself, so whoever descends must stop at kMaxDepth.
class Type {
 public:
  static constexpr int kMaxDepth = 24;

  enum class Kind : std::uint8_t { kBool, kChar, kSigned, kUnsigned, kFloat, kEnum, kPointer, kArray, kRecord, kOther };
  struct Member;

  // The type of a variable or member, or that which another type is made from. Nothing, for void.
  static std::optional<Type> Of(Dwarf_Die entry);

  Kind kind() const;
  std::string_view name() const;  // Without its namespace: "vector<int, std::allocator<int> >".
  std::uint64_t size_bytes() const;
  // An array's element, a pointer's target, or the integer under an enum.
  std::optional<Type> Inner() const;

  bool is_reference() const;
  // False if the debug information only declares it.
  bool is_complete() const;

  // With those of its bases and anonymous unions, in order. A base that cannot be looked into is one member, `opaque`.
  std::vector<Member> Members() const;
  // The base, or this record itself, in which C++ would find that name. It is given as a member with no name.
  // kBadInput if there is none, or several, or if the debug information does not say.
  Result<Member> OwnerOf(std::string_view name) const;
  // Enumerators are compared in their low `bits`.
  std::optional<std::string> EnumeratorFor(std::uint64_t value, unsigned bits) const;

 private:
  Type(Dwarf_Die entry, std::size_t dimension) : entry_(entry), dimension_(dimension) {}
  std::vector<std::uint64_t> Extents() const;
  void AddMembers(std::string_view owner, std::uint64_t offset_bytes, int& records_left,
                  std::vector<Member>& members) const;
  bool Declares(std::string_view name, int& records_left) const;
  // An owner that is reached through a virtual base, and any base that is incomplete, is `opaque`.
  void AddOwners(std::string_view name, const Member& self, int& records_left, std::vector<Member>& owners) const;

  mutable Dwarf_Die entry_;
  std::size_t dimension_;  // DWARF has one entry for int[2][3]. Its rows are that entry with dimension 1.
};

struct Type::Member {
  std::string_view name;
  Type type;
  std::uint64_t offset_bytes;
  unsigned first_bit = 0;  // Of a bit-field: below 8.
  unsigned bits = 0;       // 0 unless it is a bit-field.
  std::string_view owner;  // The name of the class that declares it.
  bool opaque = false;     // Its offset or its layout is not known.
};

}  // namespace tine
