#include "execute/dwarf/place.h"

#include <algorithm>
#include <charconv>

#include "execute/dwarf/sequence.h"
#include "execute/dwarf/variables.h"
#include "execute/program/symbols.h"

namespace tine {
namespace {

using enum ErrorKind;

constexpr std::string_view kAbiTag = "[abi:cxx11]";  // Part of the name of a variable whose type has a std::string.

bool Take(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

Result<std::uint64_t> TakeNumber(std::string_view& text) {
  const int base = Take(text, "0x") ? 16 : 10;
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc()) return Fail(kBadInput, "expected a number at '{}'", text);
  text = {end, text.end()};
  return number;
}

// Up to the first selector that is not inside the brackets of a name such as "Pool<3>::Get(int)::cache".
std::string TakeName(std::string_view& text) {
  std::string name;
  for (int depth = 0; !text.empty();) {
    if (Take(text, kAbiTag)) continue;
    if (Take(text, "::")) {
      name += "::";
      continue;
    }
    const char next = text.front();
    if (depth == 0 && std::string_view(".[+-:").contains(next)) break;
    depth += (next == '<' || next == '(') - (next == '>' || next == ')');
    name += next;
    text.remove_prefix(1);
  }
  return name;
}

std::string NameOf(const ElfFile::Symbol& symbol) {
  std::string name = Demangle(symbol.name);
  for (std::size_t tag; (tag = name.find(kAbiTag)) != std::string::npos;) name.erase(tag, kAbiTag.size());
  return name;
}

// "cache", of "Pool<a::b>::Get(int)::cache".
std::string_view LastPartOf(std::string_view name) {
  std::size_t start = 0;
  int depth = 0;
  for (std::size_t i = 0; i < name.size(); ++i) {
    depth += (name[i] == '<' || name[i] == '(') - (name[i] == '>' || name[i] == ')');
    if (depth <= 0 && name.substr(i).starts_with("::")) start = i + 2;
  }
  return name.substr(start);
}

// Whether a symbol is internal to the runtime or the C library. They have plain names, such as `table` and `running`,
// and would stand in for a variable of the program's that is a local, or that the optimiser has removed.
bool IsLibrarysOwn(const ElfFile::Symbol& symbol, const DwarfFile& dwarf) {
  if (symbol.name.starts_with("_Z")) {
    std::string_view scope = symbol.name;
    // Before the outermost namespace come the signs of a function's static, of its guard and of a const member.
    scope.remove_prefix(std::min(scope.find_first_not_of("_ZGVNK"), scope.size()));
    return scope.starts_with("4tine5guest") || scope.starts_with("4tine6marked");
  }
  // A static of the program's is unmangled only if it is in C.
  return symbol.local &&
         std::ranges::count(VariablesNamed(dwarf, symbol.name), symbol.address, &Variable::address) == 0;
}

// The program's variables are in the last segment. Its constants lie among the libraries'.
bool MayBeProgramsOwn(const ElfFile::Symbol& symbol, std::string_view name, const ElfFile& elf) {
  if (symbol.address >= elf.loads.back().header.p_vaddr) return true;
  if (name.starts_with("std::") || name.starts_with("__")) return false;
  return std::ranges::any_of(elf.loads, [&](const auto& load) {
    return (load.header.p_flags & PF_W) == 0 && symbol.address - load.header.p_vaddr < load.header.p_memsz;
  });
}

Place PlaceOf(const Type& type, abi::Address address) { return {{address, address + type.size_bytes()}, type}; }

Result<Type> TypeOf(const Place& place) {
  if (!place.type) return Fail(kBadInput, "its type is not known; build the program with -g, or give +OFFSET:LENGTH");
  return *place.type;
}

// What a reference refers to. Any other place is itself.
Result<Place> Referent(const Place& place, const ReadMemory& memory) {
  if (!place.type || !place.type->is_reference() || !place.type->Inner()) return place;
  return PlaceOf(*place.type->Inner(), TRY(ReadWord(place.range.begin, memory)));
}

Result<Place> Element(const Place& given, std::uint64_t index, const ReadMemory& memory) {
  Place place = TRY(Referent(given, memory));
  const Type type = TRY(TypeOf(place));
  if (type.kind() == Type::Kind::kPointer && type.Inner()) {
    return PlaceOf(*type.Inner(), TRY(ReadWord(place.range.begin, memory)) + index * type.Inner()->size_bytes());
  }
  // Only the library's own operator[] is known to mean an element.
  if (const auto owner = type.OwnerOf("operator[]"))
    place = PlaceOf(owner->type, place.range.begin + owner->offset_bytes);
  const std::optional<Sequence> elements = TRY(ElementsOf(*place.type, place.range.begin, memory));
  if (!elements) return Fail(kBadInput, "it is not an array, a vector or a pointer");
  if (index >= elements->count) return Fail(kBadInput, "there are only {} elements", elements->count);
  return PlaceOf(elements->element, elements->AddressOf(index));
}

// `name` may be CLASS::MEMBER, for one that is hidden or ambiguous.
Result<Place> Member(const Place& place, std::string_view name, const ReadMemory& memory) {
  const std::string_view last = LastPartOf(name);
  Type::Member scope = {.type = TRY(TypeOf(place))};
  if (last == name) scope = TRY(scope.type.OwnerOf(name));
  const std::string_view owner = last == name ? scope.type.name() : name.substr(0, name.size() - last.size() - 2);
  std::vector<Type::Member> members = scope.type.Members();
  std::erase_if(members,
                [&](const Type::Member& each) { return each.opaque || each.name != last || each.owner != owner; });
  if (members.empty()) return Fail(kBadInput, "'{}' is not a data member of each object", name);
  if (members.size() > 1) return Fail(kBadInput, "it has more than one '{}'; give +OFFSET", name);
  if (members[0].bits != 0) return Fail(kBadInput, "'{}' is a bit-field; name the object that holds it", name);
  return Referent(PlaceOf(members[0].type, place.range.begin + scope.offset_bytes + members[0].offset_bytes), memory);
}

// The element or member of a place that holds an address.
std::optional<Place> PartAt(const Place& place, abi::Address address) {
  if (!place.type) return std::nullopt;
  if (place.type->kind() == Type::Kind::kArray) {
    const std::optional<Type> element = place.type->Inner();
    if (!element || element->size_bytes() == 0) return std::nullopt;
    return PlaceOf(*element, address - (address - place.range.begin) % element->size_bytes());
  }
  for (const Type::Member& member : place.type->Members()) {
    const Place part = PlaceOf(member.type, place.range.begin + member.offset_bytes);
    if (member.bits == 0 && !member.opaque && part.range.Contains(address)) return part;
  }
  return std::nullopt;
}

// The innermost part that starts there, as in a conflict's "table+24". Failing that, the rest of what it is in.
Result<Place> Offset(Place place, std::uint64_t offset) {
  if (offset >= place.range.size()) return Fail(kBadInput, "it has only {} bytes", place.range.size());
  const abi::Address address = place.range.begin + offset;
  for (int depth = 0; depth < Type::kMaxDepth; ++depth) place = PartAt(place, address).value_or(place);
  return place.range.begin == address ? place : Place{{address, place.range.end}};
}

// Applies the selectors in `text`.
Result<Place> Select(Place place, std::string_view text, const ReadMemory& memory) {
  while (!text.empty()) {
    if (Take(text, "[")) {
      place = TRY(Element(place, TRY(TakeNumber(text)), memory));
      if (!Take(text, "]")) return Fail(kBadInput, "expected ']' at '{}'", text);
    } else if (Take(text, "->")) {
      place = TRY(Member(TRY(Element(place, 0, memory)), TakeName(text), memory));
    } else if (Take(text, ".")) {
      place = TRY(Member(TRY(Referent(place, memory)), TakeName(text), memory));
    } else if (Take(text, "+")) {
      place = TRY(Offset(place, TRY(TakeNumber(text))));
    } else if (Take(text, ":")) {
      place = {{place.range.begin, place.range.begin + TRY(TakeNumber(text))}};
    } else {
      return Fail(kBadInput, "cannot make sense of '{}'", text);
    }
  }
  if (place.range.empty()) return Fail(kBadInput, "it has no bytes; after an address, give :LENGTH");
  if (place.range.end > abi::kMemoryLimit) return Fail(kBadInput, "no task has memory there");
  return place;
}

}  // namespace

ReadMemory ReaderOfCopy(abi::Address address, ByteView copy) {
  return [=](abi::Address wanted, MutableByteView bytes) -> Result<> {
    const ByteView rest = copy.subspan(std::min(wanted - address, copy.size()));
    if (rest.size() < bytes.size()) return Fail(kNotFound, "no memory at {:#x}", wanted);
    std::ranges::copy(rest.first(bytes.size()), bytes.begin());
    return {};
  };
}

Result<Place> Places::FindVariable(std::string_view name) const {
  const bool is_whole = Take(name, "::");
  // The program's own variables hide the libraries', and a whole name hides one that only ends the same way.
  const auto rank = [&](const ElfFile::Symbol& symbol) {
    const std::string whole = NameOf(symbol);
    const bool exact = whole == name || symbol.name == name;
    if (!exact && (is_whole || !whole.ends_with(fmt::format("::{}", name)))) return 0;
    if (IsLibrarysOwn(symbol, dwarf_)) return 0;
    if (MayBeProgramsOwn(symbol, whole, elf_)) return exact ? 3 : 2;
    return exact ? 1 : 0;
  };
  std::vector<ElfFile::Symbol> best;
  int best_rank = 1;
  for (const ElfFile::Symbol& symbol : elf_.symbols) {
    const int its_rank = symbol.function ? 0 : rank(symbol);
    if (its_rank < best_rank) continue;
    if (std::exchange(best_rank, its_rank) != its_rank) best.clear();
    if (best.empty() || best.front().address != symbol.address) best.push_back(symbol);
  }
  // Or another variable of that name would stand in for the one that is gone.
  const std::string whole = best.empty() ? std::string(name) : NameOf(best[0]);
  const std::vector<Variable> variables = VariablesNamed(dwarf_, LastPartOf(whole));
  for (const Variable& variable : variables) {
    const bool is_meant = variable.has_plain_name ? name == LastPartOf(name) : best.empty();
    const bool is_found = !best.empty() && variable.address == best[0].address;
    if (variable.storage != Variable::Storage::kPlain && (is_meant || is_found)) {
      return Fail(kBadInput, "'{}' is thread_local, or the optimiser has not kept it as it is; use `tine debug`", name);
    }
  }
  if (best.empty()) {
    return Fail(kBadInput, "the program has no global or static variable '{}'; for a local, use `tine debug`", name);
  }
  if (best.size() > 1) {
    return Fail(kBadInput, "it could be {} ({:#x}:{}) or {} ({:#x}:{})", NameOf(best[0]), best[0].address, best[0].size,
                NameOf(best[1]), best[1].address, best[1].size);
  }
  const auto described = std::ranges::find(variables, best[0].address, &Variable::address);
  return Place{{best[0].address, best[0].address + best[0].size},
               described == variables.end() ? std::nullopt : described->type};
}

Result<Place> Places::Find(std::string_view text, const ReadMemory& memory) const {
  const auto find = [&](std::string_view rest) -> Result<Place> {
    if (!rest.starts_with("0x")) {
      const std::string name = TakeName(rest);
      if (!variables_.contains(name)) variables_.emplace(name, TRY(FindVariable(name)));
      return Select(TRY(Referent(variables_.at(name), memory)), rest, memory);
    }
    const abi::Address address = TRY(TakeNumber(rest));
    return Select({{address, address}}, rest, memory);
  };
  Result<Place> place = find(text);
  if (!place) return Fail(place.error().kind, "{}: {}", text, place.error().message);
  return place;
}

}  // namespace tine
