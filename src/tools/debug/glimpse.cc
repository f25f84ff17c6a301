#include "tools/debug/glimpse.h"

#include "tools/debug/gdb_registers.h"

namespace tine {

Result<std::shared_ptr<const Glimpse>> Glimpse::Of(const Debuggee& debuggee, std::span<const Tracer::Watch> watches) {
  constexpr std::uint64_t kBytesBelow = 256;  // The red zone; and gdb reads whole lines.
  constexpr std::uint64_t kStackBytes = 16 << 10;
  auto glimpse = std::make_shared<Glimpse>();
  glimpse->registers_ = ReadRegisters(debuggee.register_homes());
  const abi::Address top = debuggee.tracer().registers()[REG_RSP] - kBytesBelow;
  glimpse->pieces_.emplace_back(top, TRY(debuggee.ReadSome(top, kStackBytes)));
  for (const auto& [range, reads_too] : watches) {
    if (range.size() <= kStackBytes)
      glimpse->pieces_.emplace_back(range.begin, TRY(debuggee.ReadSome(range.begin, range.size())));
  }
  return glimpse;
}

std::optional<Bytes> Glimpse::Read(abi::Address address, std::uint64_t size_bytes) const {
  for (const auto& [begin, bytes] : pieces_) {
    const std::uint64_t offset = address - begin;
    if (offset <= bytes.size() && size_bytes <= bytes.size() - offset)
      return ToBytes(ByteView(bytes).subspan(offset, size_bytes));
  }
  return std::nullopt;
}

std::optional<std::vector<Bytes>> Glimpse::ReadWatched(const Stops& stops) const {
  std::vector<Bytes> contents;
  for (const auto& [range, reads_too] : stops.watches) {
    std::optional<Bytes> bytes = Read(range.begin, range.size());
    if (!bytes) return std::nullopt;
    contents.push_back(*std::move(bytes));
  }
  return contents;
}

}  // namespace tine
