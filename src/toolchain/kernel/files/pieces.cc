#include "toolchain/kernel/files/pieces.h"

#include <map>
#include <utility>
#include <vector>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

using abi::command::kMostFileBytes;
using abi::command::kPieceBytes;

constexpr std::size_t kMostWaiting = 16 * kMiB / kPieceBytes;
// A piece that has come back so often stays. So a file that is used at random costs memory, and not time.
constexpr int kMostFetches = 4;

struct Piece {
  bool is_stored = false;
  int fetches = 0;
};

std::map<std::uint64_t, Piece>& AllPieces() {
  static std::map<std::uint64_t, Piece> pieces;
  return pieces;
}

constinit std::vector<std::uint64_t> waiting;  // To be stored, oldest first.

void Ask(MessageKind kind, std::uint64_t offset) {
  SendToNode(kind, BytesOf(offset));
  AwaitReply();
}

void StoreLater(std::uint64_t offset) {
  if (waiting.size() == kMostWaiting) {
    Ask(MessageKind::kStorePiece, waiting.front());
    AllPieces()[waiting.front()].is_stored = true;
    waiting.erase(waiting.begin());
  }
  waiting.push_back(offset);
}

std::uint64_t EndOfSlot(std::uint64_t offset) { return offset - offset % kMostFileBytes + kMostFileBytes; }

}  // namespace

void BeforeReadingPiece(std::uint64_t offset) {
  const auto found = AllPieces().find(offset);
  if (found == AllPieces().end() || !std::exchange(found->second.is_stored, false)) return;
  Ask(MessageKind::kFetchPiece, offset);
  if (++found->second.fetches < kMostFetches) StoreLater(offset);
}

void BeforeWritingPiece(std::uint64_t offset) {
  if (launch().may_store_pieces == 0) return;
  AllPieces().try_emplace(offset).second ? StoreLater(offset) : BeforeReadingPiece(offset);
}

void ForgetPiecesFrom(std::uint64_t offset) {
  const std::uint64_t begin = offset - offset % kPieceBytes, end = EndOfSlot(offset);
  if (begin != offset) BeforeReadingPiece(begin);
  const auto first = AllPieces().lower_bound(begin), last = AllPieces().lower_bound(end);
  if (first == last) return;
  AllPieces().erase(first, last);
  std::erase_if(waiting, [&](std::uint64_t piece) { return piece >= begin && piece < end; });
  SendToNode(MessageKind::kForgetPieces, BytesOf(begin));
}

void FetchAllPieces(std::uint64_t slot) {
  for (auto piece = AllPieces().lower_bound(slot); piece != AllPieces().end() && piece->first < EndOfSlot(slot);
       ++piece) {
    if (piece->second.is_stored) Ask(MessageKind::kFetchPiece, piece->first);
  }
  ForgetPiecesFrom(slot);
}

}  // namespace tine::kernel
