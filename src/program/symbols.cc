#include "program/symbols.h"

#include <cxxabi.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <tuple>

namespace tine {
namespace {

constexpr std::size_t kMaxPrintableBytes = 200;

// A mangled name can refer back to its own parts, as in "S1_" and "T_", and so can grow exponentially when spelt out.
constexpr std::size_t kMaxBackReferences = 30;

std::size_t CountBackReferences(std::string_view mangled) {
  std::size_t count = 0;
  bool open = false;
  for (const char c : mangled) {
    if (open && c == '_') ++count;
    open = c == 'S' || c == 'T' || (open && ((c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z')));
  }
  return count;
}

}  // namespace

std::string Demangle(std::string_view name) {
  name = name.substr(0, name.find('.', 1));  // The compiler adds suffixes such as ".cold" and ".marked".
  if (!name.starts_with("_Z") || CountBackReferences(name) > kMaxBackReferences) return Printable(name);
  const std::string mangled(name);
  const std::unique_ptr<char, decltype(&std::free)> plain(
      __cxxabiv1::__cxa_demangle(mangled.c_str(), nullptr, nullptr, nullptr), &std::free);
  return Printable(plain ? plain.get() : name);
}

SymbolTable::SymbolTable(const ElfFile& elf) : symbols_(elf.symbols) {
  std::erase_if(symbols_, [](const ElfFile::Symbol& symbol) { return symbol.size == 0; });
  // Of several names for one address, keep the largest, then the most public: "malloc" rather than "__libc_malloc".
  const auto rank = [](const ElfFile::Symbol& symbol) {
    return std::tuple(~symbol.size, symbol.name.find_first_not_of('_'), symbol.name);
  };
  std::ranges::sort(symbols_, [&](const ElfFile::Symbol& a, const ElfFile::Symbol& b) {
    return a.address != b.address ? a.address < b.address : rank(a) < rank(b);
  });
  symbols_.erase(std::ranges::unique(symbols_, {}, &ElfFile::Symbol::address).begin(), symbols_.end());
}

std::optional<Symbol> SymbolTable::Find(abi::Address address) const {
  const auto after = std::ranges::upper_bound(symbols_, address, {}, &ElfFile::Symbol::address);
  if (after == symbols_.begin()) return std::nullopt;
  const ElfFile::Symbol& symbol = after[-1];
  if (address - symbol.address >= symbol.size) return std::nullopt;
  const bool local = symbol.name.starts_with("_ZZ") || symbol.name.starts_with("_ZGVZ");
  return Symbol{Demangle(symbol.name), address - symbol.address, local && !symbol.function};
}

std::string Printable(std::string_view text) {
  std::string printable(text.substr(0, kMaxPrintableBytes));
  std::ranges::replace_if(printable, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text.size() > kMaxPrintableBytes ? printable + "..." : printable;
}

}  // namespace tine
