#include "toolchain/guest/linux/published_files.h"

#include <optional>
#include <ranges>

#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

// By its present name: when it was made, as a scratch file that this task inherited.
constinit Lazy<PrivateMap<PrivateString, Moment>> published;
// When a scratch file was made, and a fork since which it has been written by a descriptor from before that fork.
constinit Lazy<PrivateSet<std::pair<Moment, Moment>>> written_across;
// Of the scratch files to which the join that is going on adds the children's text.
constinit Lazy<PrivateMap<PrivateString, std::uint64_t>> sizes_before_text;

void NotePublished(std::string_view name, Moment made) {
  if (!task.is_root() && task.origin->keeps_heap && made < task.origin->moment) {
    published->insert_or_assign(PrivateString(name), made);
  }
}

std::optional<Moment> TakePublished(std::string_view name) {
  if (!published.made()) return std::nullopt;
  const auto found = published->find(name);
  return found == published->end() ? std::nullopt : std::optional(published->extract(found).mapped());
}

void Follow(Moment made, std::string_view name, Moment forked) {
  const PrivateString draft = ScratchMadeAt(made);
  const bool took_text = sizes_before_text->contains(draft) && sizes_before_text->at(draft) != TrueScratchSize(draft);
  if (took_text || written_across->contains({made, forked})) {
    FailTask(PrivateString("a child renamed a scratch file to /out/").append(name) +
             ", which lacks what has reached its parent's copy since the fork: rename it in the parent");
  }
  if (draft.empty()) return;
  NotePublished(name, made);
  // If the parent has since opened that name and written it, it has begun its next file there.
  const bool is_reused = WasScratchChangedAfter(draft, forked);
  const PrivateString path = IsUnlinked("/" + draft) ? "/" + draft : draft;
  PrivateVector<OpenFile*> followers = ReachableFiles();
  std::erase_if(followers, [&](const OpenFile* open) {
    return open->file().path != path || (is_reused && open->opened() > forked);
  });
  if (followers.empty() && !IsMapped(path)) return;
  const PrivateString target = PrivateString("/out/").append(name);
  AdoptUsersPath(target);
  const File output = FindFile(target);
  if (!output.is_output()) return;
  const std::uint64_t former_size = TrueScratchSize(draft);
  for (OpenFile* open : followers) {
    if (open->file().is_output()) continue;  // It has several descriptors.
    open->Redirect(output);
    if (!open->can_write() || is_reused || output.Size() == former_size) continue;
    open->FollowEnd(former_size);
    ForgetCachedPosition(open->opened());
  }
  if (!is_reused) RedirectMappings({FileKind::kStored, path}, output);
  RemoveUnlessOpen(path);
}

}  // namespace

void NotePublishing(std::string_view from, std::string_view to) {
  if (from == to) return;
  std::optional<Moment> made = TakePublished(from);
  if (!made && !IsScratch(to)) made = WhenScratchWasMade(from);
  TakePublished(to);
  if (made) NotePublished(to, *made);
}

void ForgetPublished(std::string_view name) { TakePublished(name); }

void NoteWriteToDraft(std::string_view name, Moment opened) {
  if (!IsScratch(name) || !task.forks.made() || task.forks->empty()) return;
  const std::optional<Moment> made = WhenScratchWasMade(name);
  for (const auto& [first_child, fork] : *task.forks | std::views::reverse) {
    if (!made || fork.moment < opened) return;
    written_across->emplace(*made, fork.moment);
  }
}

void NoteDraftsThatTakeText(const FileEnds& ends) {
  if (sizes_before_text.made()) sizes_before_text->clear();
  for (const auto& [open, end] : ends) {
    if (!open->file().is_output()) sizes_before_text->emplace(StoredNameOf(open->file().path), end.size_bytes);
  }
}

void InheritPublishedFiles() {
  if (published.made()) published = {};
}

PrivateVector<char> PublishedFiles() {
  PrivateVector<char> records;
  if (!published.made()) return records;
  for (const auto& [name, made] : *published) {
    if (IsScratch(name)) continue;
    Append(records, std::span(&made, 1));
    AppendText(records, name);
  }
  return records;
}

void AdoptPublishedFiles(std::span<const char> records, Moment forked) {
  while (!records.empty()) {
    const Moment made = Consume<Moment>(records, 1).front();
    Follow(made, ConsumeText(records), forked);
  }
}

}  // namespace tine::guest
