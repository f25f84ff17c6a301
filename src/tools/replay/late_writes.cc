#include "tools/replay/late_writes.h"

#include <cstring>

namespace tine {
namespace {

using abi::LateWrite;

constexpr std::uint64_t kWordBytes = sizeof(std::uint64_t);

Range RangeOfRecord(const abi::StreamRecord& record) { return {record.address, record.address + sizeof record.words}; }

// The message is the program's, and may be anything.
std::vector<LateWrite> ListedIn(const TaskResult& result) {
  const ByteView message = result.message;
  abi::LateWritesHeader header;
  if (message.size() < sizeof header) return {};
  std::memcpy(&header, message.data(), sizeof header);
  const ByteView list = message.subspan(sizeof header);
  if (header.tag != header.kTag || header.count == 0 || header.count > list.size() / sizeof(LateWrite)) return {};
  std::vector<LateWrite> writes(header.count);
  std::memcpy(writes.data(), list.data(), writes.size() * sizeof(LateWrite));
  std::erase_if(writes, [](const LateWrite& write) {
    if (write.kind > LateWrite::kUnknown || !Range(write.place).Valid() || !RangeOfRecord(write.record).Valid())
      return true;
    return write.kind <= LateWrite::kReplace && write.place.size() != kWordBytes;
  });
  return writes;
}

// Of a word, only the halves that the child changed.
Range ChangedBy(const LateWrite& write) {
  if (write.kind > LateWrite::kReplace) return write.place;
  const std::uint64_t changed = write.at_fork ^ write.childs;
  const Address middle = write.place.begin + kWordBytes / 2;
  return {changed << 32 != 0 ? write.place.begin : middle, changed >> 32 != 0 ? write.place.end : middle};
}

}  // namespace

bool LateWrites::Touch(const TaskResult& result, Range place) {
  return std::ranges::any_of(ListedIn(result),
                             [&](const LateWrite& write) { return !ChangedBy(write).Intersect(place).empty(); });
}

void LateWrites::Add(const event::Joined& joined) {
  if (!joined.merged()) return;
  for (const LateWrite& write : ListedIn(*joined.result)) {
    if (write.kind == LateWrite::kUnknown) {
      unknown_.emplace(write.place.begin, write.place.end);
    } else if (write.kind == LateWrite::kEnd) {
      ended_records_.insert(write.record.address);
    } else if (!ended_records_.contains(write.record.address)) {
      words_[write.place.begin].push_back(write);
    }
  }
}

Result<> LateWrites::ApplyTo(Range range, MutableByteView bytes, const Reader& read) const {
  for (auto entry = words_.lower_bound(range.begin - std::min(range.begin, kWordBytes - 1));
       entry != words_.end() && entry->first < range.end; ++entry) {
    // All are of one fork, so they have one record.
    const auto& [place, record] = std::tie(entry->second.front().place, entry->second.front().record);
    if (!std::ranges::equal(TRY(read(RangeOfRecord(record))), BytesOf(record.words))) continue;
    std::uint64_t word = 0;
    std::memcpy(&word, TRY(read(place)).data(), sizeof word);
    for (const LateWrite& write : entry->second) {
      word = write.kind == LateWrite::kCombine ? abi::CombineFormat(write.at_fork, word, write.childs) : write.childs;
    }
    const Range shown = range.Intersect(place);
    std::ranges::copy(BytesOf(word).subspan(shown.begin - place.begin, shown.size()),
                      bytes.subspan(shown.begin - range.begin).begin());
  }
  return {};
}

std::optional<Address> LateWrites::FirstUnknownIn(Range range) const {
  for (const auto& [begin, end] : unknown_) {
    if (const Range shared = range.Intersect({begin, end}); !shared.empty()) return shared.begin;
  }
  return std::nullopt;
}

}  // namespace tine
