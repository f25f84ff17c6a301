#include "tools/cli/memory_text.h"

#include <fmt/format.h>

#include "execute/dwarf/value_text.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytes = 16;

std::string Hex(ByteView bytes) {
  return fmt::format("{:02x}{}", fmt::join(bytes.first(std::min(bytes.size(), kMostBytes)), " "),
                     bytes.size() > kMostBytes ? " ..." : "");
}

// A value is formatted a scalar at a time, and in the middle of a join_all each read of a reducer's place visits every
// child joined so far. So this reads ahead within the block: to the end of `place`, and elsewhere ever further while
// the reads are consecutive.
class ReadAhead {
 public:
  ReadAhead(PastMemory& memory, Range place) : memory_(memory), place_(place) {}

  Result<> operator()(Address address, MutableByteView bytes) {
    const Range wanted(address, address + bytes.size());
    if (!wanted.Valid()) return ReaderOf(memory_)(address, bytes);
    if (wanted.begin < held_.begin || wanted.end > held_.end) {
      Address end = address == held_.end ? address + kGrowth * held_.size() : wanted.end;
      if (place_.Contains(address)) end = place_.end;
      const Range range(address, std::max(wanted.end, std::min(end, RangeOf(BlockOf(address)).end)));
      bytes_ = TRY(memory_.Read(range));
      held_ = range;
    }
    std::ranges::copy(ByteView(bytes_).subspan(address - held_.begin, bytes.size()), bytes.begin());
    return {};
  }

 private:
  static constexpr std::uint64_t kGrowth = 8;

  PastMemory& memory_;
  const Range place_;
  Range held_;
  Bytes bytes_;
};

}  // namespace

ReadMemory ReaderOf(PastMemory& memory) {
  return [&memory](Address address, MutableByteView bytes) -> Result<> {
    std::ranges::copy(TRY(memory.Read({address, address + bytes.size()})), bytes.begin());
    return {};
  };
}

Result<std::string> DescribePlace(const Places& places, PastMemory& memory, std::string_view text) {
  const Place place = TRY(places.Find(text, ReaderOf(memory)));
  return TRY(FormatValue(place, ReadAhead(memory, place.range))) + "\n";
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
