#include "execute/program/symbols.h"

#include <algorithm>
#include <array>
#include <csetjmp>
#include <tuple>

// __cxa_demangle, but it hands over the text a piece at a time. It is in libsupc++.
extern "C" int __gcclibcxx_demangle_callback(const char* mangled, void (*add)(const char*, std::size_t, void*),
                                             void* context);

namespace tine {
namespace {

constexpr std::size_t kMaxPrintableBytes = 200;

// A mangled name can refer back to its own parts, as in "S1_" and "T_", and so can grow exponentially when spelt out.
// Looking for a parameter pack walks all of that without giving any text, so it cannot be cut short.
constexpr std::size_t kMaxBackReferences = 30;
constexpr std::size_t kMaxBackReferencesWithPacks = 20;

std::size_t CountBackReferences(std::string_view mangled) {
  std::size_t count = 0;
  bool open = false;
  for (const char c : mangled) {
    if (open && c == '_') ++count;
    open = c == 'S' || c == 'T' || (open && ((c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z')));
  }
  return count;
}

bool IsTooIntricate(std::string_view mangled) {
  const bool may_have_packs =
      std::ranges::any_of(std::array{"Dp", "sp", "sZ", "sP"}, [&](const char* code) { return mangled.contains(code); });
  return CountBackReferences(mangled) > (may_have_packs ? kMaxBackReferencesWithPacks : kMaxBackReferences);
}

struct Spelling {
  std::string text;
  std::jmp_buf enough;
};

// The demangler keeps all its state on the stack, so it can be left by a jump.
void AddToSpelling(const char* piece, std::size_t size, void* context) {
  auto& spelling = *static_cast<Spelling*>(context);
  spelling.text.append(piece, size);
  if (spelling.text.size() > kMaxPrintableBytes) std::longjmp(spelling.enough, 1);  // NOLINT(cert-err52-cpp)
}

// Stops once there is more than can be printed.
bool Spell(const char* mangled, Spelling& spelling) {
  if (setjmp(spelling.enough) != 0) return true;  // NOLINT(cert-err52-cpp)
  return __gcclibcxx_demangle_callback(mangled, AddToSpelling, &spelling) == 0;
}

}  // namespace

std::string Demangle(std::string_view name) {
  name = name.substr(0, name.find('.', 1));  // The compiler adds suffixes such as ".cold" and ".marked".
  Spelling spelling;
  const bool spelt = name.starts_with("_Z") && !IsTooIntricate(name) && Spell(std::string(name).c_str(), spelling);
  return Printable(spelt ? spelling.text : name);
}

SymbolTable::SymbolTable(const ElfFile& elf) : symbols_(elf.symbols) {
  std::erase_if(symbols_, [](const ElfFile::Symbol& symbol) { return symbol.size == 0; });
  // Of several names for one address, keep the largest, then the most public: "malloc" rather than "__libc_malloc".
  const auto rank = [](const ElfFile::Symbol& symbol) {
    return std::tuple(~symbol.size, symbol.name.find_first_not_of('_'), symbol.name);
  };
  std::ranges::sort(symbols_, {}, &ElfFile::Symbol::address);
  std::size_t kept = 0;  // Names can be long, so each is compared only once.
  for (const ElfFile::Symbol& symbol : symbols_) {
    const bool is_new = kept == 0 || symbols_[kept - 1].address != symbol.address;
    if (is_new) ++kept;
    if (is_new || rank(symbol) < rank(symbols_[kept - 1])) symbols_[kept - 1] = symbol;
  }
  symbols_.resize(kept);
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
