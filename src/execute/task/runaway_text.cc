#include "execute/task/runaway_text.h"

#include "execute/judge/simulator_error.h"

namespace tine {
namespace {

struct Allowance {
  std::uint64_t bytes;
  std::size_t pieces;
};
constexpr Allowance kStart{.bytes = 16 << 20, .pieces = 1 << 16};
constexpr Allowance kEnd{.bytes = 1 << 20, .pieces = 1 << 12};

// Passes over pieces until the task's own have used up the allowance.
template <class Iterator>
Result<Iterator> Skip(Iterator piece, const Iterator& end, Allowance allowance, TaskBlobs& blobs) {
  for (; piece != end && allowance.bytes > 0 && allowance.pieces > 0; ++piece) {
    if (piece->task != blobs.task()) continue;
    allowance.bytes -= std::min(allowance.bytes, TRY(piece->text.Read(blobs)).bytes().size());
    --allowance.pieces;
  }
  return piece;
}

}  // namespace

Result<> CutRunawayText(std::vector<TextPiece>& text, TaskBlobs& blobs) {
  const auto begin = TRY(Skip(text.begin(), text.end(), kStart, blobs));
  const auto end = TRY(Skip(text.rbegin(), std::make_reverse_iterator(begin), kEnd, blobs)).base();
  const auto is_own = [&](const TextPiece& piece) { return piece.task == blobs.task(); };
  const auto first = std::find_if(begin, end, is_own);
  if (first == end) return {};

  SimulatorErrorFinder finder(SimulatorErrorIn);  // The note is hashed, so all rules must write the same.
  std::uint64_t cut_bytes = 0;
  for (auto piece = text.begin(); piece != end; ++piece) {
    if (!is_own(*piece)) continue;
    const Blob blob = TRY(piece->text.Read(blobs));
    finder.Add(piece->stream, AsText(blob.bytes()));
    if (piece >= first) cut_bytes += blob.bytes().size();
  }
  std::string note = fmt::format("\n[tine: {} bytes of this task's text are left out here]\n", cut_bytes);
  if (const std::string error = std::move(finder).Finish(); !error.empty()) note += error + "\n";
  first->text = TRY(Payload::Of(AsBytes(note), blobs));
  text.erase(std::remove_if(first + 1, end, is_own), end);
  return {};
}

}  // namespace tine
