#include "toolchain/guest/linux/scratch_files.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/file_moves.h"

namespace tine::guest {
namespace {

constinit Lazy<PrivateMap<PrivateString, Moment>> made_at;
constinit Lazy<PrivateMap<Moment, bool>> is_stale;  // For each of those.

bool IsScratch(std::string_view name) { return name.starts_with('/'); }
bool IsKnown(std::string_view name) { return IsScratch(name) && made_at->contains(name); }
bool IsStale(std::string_view name) { return IsKnown(name) && is_stale->at(made_at->find(name)->second); }

[[noreturn]] void FailAsStale(std::string_view file) {
  FailTask(PrivateString("a child changed ").append(file) +
           ", and a scratch file is never merged: have children append to a file under /out, or fork with only(...) "
           "to drop their changes");
}

// That is a change too. But an unlinked file goes when it is closed, which concerns no other task.
void NoteLossOfName(std::string_view name) {
  if (!IsUnlinked(PrivateString("/").append(name))) NoteScratchChanged(name, /*is_emptied=*/false);
}

}  // namespace

void NoteScratchChanged(std::string_view name, bool is_emptied) {
  if (!IsScratch(name)) return;
  auto file = made_at->find(name);
  if (file == made_at->end()) file = made_at->emplace(name, NextMoment()).first;
  (*is_stale)[file->second] &= !is_emptied;
  NoteMove(file->second);
}

void NoteScratchRenamed(std::string_view from, std::string_view to) {
  if (from == to) return;
  if (!IsScratch(to) && IsStale(from)) FailAsStale(from);
  NoteScratchRemoved(to);
  if (!IsKnown(from)) return NoteScratchChanged(to, /*is_emptied=*/true);
  if (!IsScratch(to)) return NoteScratchRemoved(from);
  NoteLossOfName(from);
  auto file = made_at->extract(made_at->find(from));
  file.key() = to;
  made_at->insert(std::move(file));
}

void NoteScratchRemoved(std::string_view name) {
  if (!IsKnown(name)) return;
  NoteLossOfName(name);
  is_stale->erase(made_at->extract(made_at->find(name)).mapped());
}

void MakeScratchStale(Moment made) {
  if (is_stale.made() && is_stale->contains(made)) is_stale->at(made) = true;
}

void CheckIsNotStale(const File& file) {
  if (IsStale(StoredNameOf(file.path))) FailAsStale(file.Name());
}

}  // namespace tine::guest
