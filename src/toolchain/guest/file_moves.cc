#include "toolchain/guest/file_moves.h"

#include <algorithm>

#include "toolchain/guest/cookie_streams.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

void PassUp(const FileMove& move) {
  if (move.depth == task.depth) return;
  std::uint64_t& depth = task.moved_files->try_emplace(move.opened, move.depth).first->second;
  depth = std::min(depth, move.depth);
}

}  // namespace

void NoteMove(Moment opened, std::span<const Fork* const> also) {
  FileMove move = {opened, task.depth};
  for (const Fork* fork = task.origin; fork != nullptr && opened < fork->moment; fork = fork->above) {
    if (!fork->keeps_heap && std::ranges::find(also, fork) == also.end()) break;
    --move.depth;
  }
  PassUp(move);
}

PrivateVector<FileMove> FileMoves() {
  NoteMovesInBuffers();
  PrivateVector<FileMove> moves;
  if (!task.moved_files.made()) return moves;
  for (const auto& [opened, depth] : *task.moved_files) moves.push_back({opened, depth});
  return moves;
}

void AdoptMove(const FileMove& move) {
  PassUp(move);
  DropWhatWasReadAhead(move.opened);
  LoseFilePosition(move.opened);
  LoseCookiePosition(move.opened);
}

void FailWithoutPosition(const PrivateString& file) {
  FailTask("a child moved on in " + file +
           ", so since its join there is no position there: seek before reading again or writing, fork with an "
           "only(...) that names no part of its reader, or let the child open the file itself");
}

}  // namespace tine::guest
