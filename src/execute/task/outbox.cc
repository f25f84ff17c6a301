#include "execute/task/outbox.h"

#include <algorithm>
#include <cstring>

namespace tine {

Result<> OutboxContents::Read(const GuestMemory& guest) {
  records_.clear();
  file_changes_.clear();
  texts_.clear();
  const std::uint64_t size = TRY(guest.Read<std::uint32_t>(abi::kOutbox + offsetof(abi::Outbox, size)));
  const abi::Buffer records = {abi::kOutbox + offsetof(abi::Outbox, records),
                               std::min(size, sizeof(abi::Outbox::records))};
  TRY(guest.ForEachPiece(records, [&](ByteView piece) -> Result<> {
    Append(records_, piece);
    return {};
  }));
  Parse();
  return {};
}

Result<> OutboxContents::Take(const GuestMemory& guest) {
  TRY(Read(guest));
  if (records_.empty()) return {};
  return guest.Write(abi::kOutbox + offsetof(abi::Outbox, size), BytesOf(std::uint32_t{0}));
}

void OutboxContents::Parse() {
  using enum abi::OutboxRecord::Kind;
  ByteView rest = records_;
  const auto take = [&](std::size_t most) {
    const ByteView taken = rest.first(std::min(most, rest.size()));
    rest = rest.subspan(taken.size());
    return taken;
  };
  for (abi::OutboxRecord record{}; rest.size() >= sizeof record;) {
    std::memcpy(&record, take(sizeof record).data(), sizeof record);
    const ByteView name = take(record.name_bytes);
    const ByteView data = take(record.data_bytes);
    const abi::Stream stream{record.place};
    if (record.kind > kResize || (record.kind == kText && stream > abi::Stream::kLast)) return;
    if (record.kind != kText) {
      file_changes_.push_back({record.kind, AsText(name), record.place, data});
      continue;
    }
    if (texts_.empty() || texts_.back().stream != stream) texts_.push_back({stream});
    Append(texts_.back().bytes, data);
  }
}

}  // namespace tine
