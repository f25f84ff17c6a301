#include "execute/program/traps.h"

#include <algorithm>

#include "abi/only_code.h"
#include "execute/program/scan.h"

namespace tine {
namespace {

struct Entry {
  std::uint32_t begin;
  std::uint32_t end;
};

}  // namespace

Result<std::string> ScriptForTraps(std::span<const abi::Range> traps) {
  std::string script = fmt::format("SECTIONS {{ /DISCARD/ : {{ *({}) }} }}\n", abi::kOnlyCodeSection);
  script += fmt::format("SECTIONS {{ {} : {{ LONG(0) LONG(0)\n", kTrapsSection);  // lld would drop an empty one.
  for (const abi::Range& trap : traps) {
    if (trap.end > UINT32_MAX) return Fail(ErrorKind::kBadInput, "a program's constants and code must fit in 4 GiB");
    script += fmt::format("LONG({:#x}) LONG({:#x})\n", trap.begin, trap.end);
  }
  return script + "} } INSERT AFTER .tine.private.data\n";
}

Result<> ApplyTraps(const ElfFile::Section& list, abi::Address base, MutableByteView code) {
  std::uint32_t last_end = 0;
  for (const auto [begin, end] : ElementsOf<Entry>(list.bytes)) {
    if (begin < std::exchange(last_end, end) || end < begin) return FailAsCorrupted("its traps are out of order");
    if (begin - base >= code.size()) continue;
    if (end - base > code.size()) return FailAsCorrupted("a trap lies outside its code");
    std::ranges::fill(code.subspan(begin - base, end - begin), kTrapByte);
  }
  return {};
}

}  // namespace tine
