#include "cli/memory_text.h"

#include <fmt/format.h>

#include "dwarf/value_text.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytes = 16;

std::string Hex(ByteView bytes) {
  return fmt::format("{:02x}{}", fmt::join(bytes.first(std::min(bytes.size(), kMostBytes)), " "),
                     bytes.size() > kMostBytes ? " ..." : "");
}

}  // namespace

ReadMemory ReaderOf(PastMemory& memory) {
  return [&memory](Address address, MutableByteView bytes) -> Result<> {
    std::ranges::copy(TRY(memory.Read({address, address + bytes.size()})), bytes.begin());
    return {};
  };
}

Result<std::string> DescribePlace(const Places& places, PastMemory& memory, std::string_view text) {
  return TRY(FormatValue(TRY(places.Find(text, ReaderOf(memory))), ReaderOf(memory))) + "\n";
}

std::string DescribeChanges(const Changes& changes, std::string_view between) {
  std::string text;
  for (const Change& change : changes.first) {
    text += fmt::format("  {} ({:#x}:{})  {} {} {}\n", change.name, change.address, change.before.size(),
                        Hex(change.before), between, Hex(change.after));
  }
  return changes.more ? text + "  and more\n" : text;
}

}  // namespace tine
