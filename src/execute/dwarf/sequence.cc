#include "execute/dwarf/sequence.h"

#include <algorithm>

namespace tine {
namespace {

// The member at the end of a path of names, with its offset in the outermost record.
std::optional<Type::Member> MemberAt(const Type& record, std::initializer_list<std::string_view> path) {
  Type::Member reached{.type = record, .offset_bytes = 0};
  for (const std::string_view name : path) {
    const std::vector<Type::Member> members = reached.type.Members();
    const auto found = std::ranges::find(members, name, &Type::Member::name);
    if (found == members.end()) return std::nullopt;
    reached = {name, found->type, reached.offset_bytes + found->offset_bytes};
  }
  return reached;
}

std::optional<Sequence> Covering(const Type& array_or_pointer, abi::Address begin, std::uint64_t size_bytes) {
  const std::optional<Type> element = array_or_pointer.Inner();
  if (!element || element->size_bytes() == 0) return std::nullopt;
  return Sequence{*element, begin, size_bytes / element->size_bytes()};
}

// The library's containers whose elements do not lie in a row.
bool HasNodes(const Type& type) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"deque<", "list<", "forward_list<", "_Rb_tree<", "_Hashtable<"});
  return std::ranges::any_of(kNames, [&](std::string_view name) { return type.name().starts_with(name); });
}

bool IsStream(const Type& type) {
  return type.name().starts_with("basic_") && (type.name().contains("stream<") || type.name().contains("buf<"));
}

// Whether any of its members or elements passes the test, at any depth.
bool HasWithin(const Type& type, bool (*passes)(const Type&), int depth, int& types_left) {
  if (depth > Type::kMaxDepth || --types_left < 0) return false;
  const auto has_any = [&](const std::optional<Type>& part) {
    return part && (passes(*part) || HasWithin(*part, passes, depth + 1, types_left));
  };
  if (type.kind() == Type::Kind::kArray) return has_any(type.Inner());
  if (type.kind() != Type::Kind::kRecord) return false;
  if (const auto start = MemberAt(type, {"_M_impl", "_M_start"}); start && HasBuffer(type))
    return has_any(start->type.Inner());
  return std::ranges::any_of(type.Members(), has_any, &Type::Member::type);
}

bool HasWithin(const Type& type, bool (*passes)(const Type&)) {
  int types_left = 10'000;
  return HasWithin(type, passes, 0, types_left);
}

}  // namespace

bool HasBuffer(const Type& type) {
  return type.name().starts_with("vector<") || type.name().starts_with("basic_string<");
}

bool HasBuffersWithin(const Type& type) {
  return HasNodes(type) || HasWithin(type, [](const Type& part) { return HasBuffer(part) || HasNodes(part); });
}

bool HasStream(const Type& type) { return IsStream(type) || HasWithin(type, IsStream); }

Result<std::uint64_t> ReadWord(abi::Address address, const ReadMemory& memory) {
  std::uint64_t word = 0;
  TRY(memory(address, {reinterpret_cast<std::uint8_t*>(&word), sizeof word}));
  return word;
}

Result<std::optional<Sequence>> ElementsOf(const Type& type, abi::Address address, const ReadMemory& memory) {
  if (type.kind() == Type::Kind::kArray) return Covering(type, address, type.size_bytes());
  const auto is_named = [&](std::string_view start) { return type.name().starts_with(start); };
  if (type.kind() != Type::Kind::kRecord || !(is_named("array<") || is_named("vector<") || is_named("basic_string<"))) {
    return std::nullopt;
  }
  const auto read = [&](const Type::Member& member) { return ReadWord(address + member.offset_bytes, memory); };

  if (const auto elements = MemberAt(type, {"_M_elems"})) {
    return Covering(elements->type, address + elements->offset_bytes, elements->type.size_bytes());
  }

  const auto start = MemberAt(type, {"_M_impl", "_M_start"});
  const auto finish = MemberAt(type, {"_M_impl", "_M_finish"});
  if (start && finish && start->type.kind() == Type::Kind::kPointer) {
    const abi::Address begin = TRY(read(*start));
    const abi::Address end = TRY(read(*finish));
    // One that was overwritten is only a record.
    return begin <= end ? Covering(start->type, begin, end - begin) : std::nullopt;
  }

  const auto characters = MemberAt(type, {"_M_dataplus", "_M_p"});
  const auto length = MemberAt(type, {"_M_string_length"});
  if (!characters || !length) return std::nullopt;
  std::optional<Sequence> text = Covering(characters->type, TRY(read(*characters)), 0);
  if (text) text->count = TRY(read(*length));
  return text;
}

}  // namespace tine
