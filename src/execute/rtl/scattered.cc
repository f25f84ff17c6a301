#include "execute/rtl/scattered.h"

namespace tine {
namespace {

std::vector<RtlPiece> PiecesOfForced(const Scattered& members) {
  const auto named = [&](const std::string& ending) {
    return members.forcing.contains(ending) ? members.forcing.at(ending) : RtlPiece();
  };
  if (const RtlPiece read = named("__VforceRd"); read.bits != 0) return {read};
  const RtlPiece enabled = named("__VforceEn");
  const RtlPiece value = named("__VforceVal");
  if (!members.own_offset || value.bits == 0 || enabled.bits != value.bits) return {};
  return {{.offset = *members.own_offset, .bits = value.bits},
          {.offset = value.offset, .mask_offset = enabled.offset, .bits = value.bits}};
}

}  // namespace

std::vector<RtlPiece> PiecesOf(const Scattered& members, const std::optional<Elaboration::Shape>& shape) {
  if (!members.forcing.empty()) return PiecesOfForced(members);
  if (members.own_offset || !shape || !shape->unpacked.empty()) return {};
  std::vector<RtlPiece> pieces;
  std::uint64_t bits = 0;
  for (const auto& [lowest, piece] : members.split) {
    if (std::cmp_not_equal(lowest - members.split.begin()->first, bits)) return {};
    pieces.emplace_back(piece).to_bit = std::exchange(bits, bits + piece.bits);
  }
  return bits == shape->bits ? pieces : std::vector<RtlPiece>();
}

}  // namespace tine
