#include "toolchain/guest/linux/scratch_files.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

struct Scratch {
  Moment made = NextMoment();
  Moment changed = made;
  bool replaces = false;
  bool is_stale = false;
  bool has_size = true;
  Moment written = made;                       // By this task or an ancestor, or with a joined child's text.
  std::optional<std::uint64_t> unstored_size;  // If the node has yet to hear of it.
};
constinit Lazy<PrivateMap<PrivateString, Scratch>> files;
constinit Lazy<PrivateMap<Moment, PrivateString>> names;
constinit Lazy<PrivateMap<Moment, ScratchChange>> changes;
constinit Lazy<PrivateSet<Moment>> renamed;
constinit bool may_lack_sizes = false;
constinit int scopes_without_sizes = 0;

Scratch* Find(std::string_view name) {
  if (!IsScratch(name) || !files.made()) return nullptr;
  const auto file = files->find(name);
  return file == files->end() ? nullptr : &file->second;
}

Scratch& Add(std::string_view name, const Scratch& file = {}) {
  (*names)[file.made] = name;
  return files->emplace(name, file).first->second;
}

Scratch Take(std::string_view name) {
  const Scratch file = files->extract(files->find(name)).mapped();
  names->erase(file.made);
  return file;
}

[[noreturn]] void FailAsStale(std::string_view file) {
  FailTask(PrivateString("a child changed ").append(file) +
           ", and a scratch file is never merged: have children append to a file under /out, or fork with only(...) "
           "to drop their changes");
}

bool ConcernsParent(Moment made) { return !task.is_root() && task.origin->keeps_heap && made <= task.origin->moment; }

// The two differ for a file that is unlinked and still open.
PrivateString PathOf(std::string_view name) {
  const PrivateString unlinked = PrivateString("/").append(name);
  return IsUnlinked(unlinked) ? unlinked : PrivateString(name);
}

void NoteForParent(std::string_view name, bool is_emptied, std::optional<std::uint64_t> former_size = {}) {
  const Moment made = Find(name)->made;
  if (!ConcernsParent(made)) return;
  const auto [change, is_first] = changes->try_emplace(made, ScratchChange{made});
  if (is_first) change->second.former_size = former_size ? *former_size : TrueScratchSize(name);
  if (is_emptied) change->second.was_emptied = 1;
}

void ResizeCopy(std::string_view name, std::uint64_t size_bytes) {
  ForgetStoredFile(name);
  CallNode(Call::kResizeFile, abi::FileAccess{ArrayOf(name), size_bytes});
}

void TakeSize(std::string_view name, Scratch& file, std::uint64_t size_bytes) {
  file.has_size = size_bytes != kUnknownSize;
  if (!file.has_size) {
    may_lack_sizes = true;
  } else if (file.unstored_size) {
    file.unstored_size = size_bytes;
  } else {
    ResizeCopy(name, size_bytes);
  }
}

}  // namespace

void NoteScratchChanged(std::string_view name, bool is_emptied) {
  if (!IsScratch(name)) return;
  Scratch* file = Find(name);
  if (file == nullptr) return void(Add(name));
  NoteForParent(name, is_emptied);
  file->changed = NextMoment();
  if (is_emptied) *file = {file->made, file->changed, /*replaces=*/true};
  file->written = file->changed;
}

void NoteScratchReplaces(std::string_view name) {
  if (Scratch* file = Find(name)) file->replaces = true;
}

bool ScratchReplaces(std::string_view name) {
  const Scratch* file = Find(name);
  return file != nullptr && file->replaces;
}

bool WasScratchChangedAfter(std::string_view name, Moment moment) {
  const Scratch* file = Find(name);
  return file != nullptr && file->changed > moment;
}

void NoteScratchGrew(std::string_view name, std::uint64_t former_size) {
  if (Find(name) == nullptr) return;
  NoteForParent(name, /*is_emptied=*/false, former_size);
  Find(name)->written = NextMoment();
}

void NoteScratchRenamed(std::string_view from, std::string_view to) {
  if (from == to) return;
  NoteScratchRemoved(to);
  if (Find(from) == nullptr) return NoteScratchChanged(to, /*is_emptied=*/true);
  if (ConcernsParent(Find(from)->made) && !IsUnlinked(PathOf(to))) renamed->insert(Find(from)->made);
  if (IsScratch(to)) {
    Add(to, Take(from)).changed = NextMoment();
    return NoteScratchReplaces(to);
  }
  if (Find(from)->is_stale) FailAsStale(from);
  NoteForParent(from, /*is_emptied=*/false);  // It may be written as an output, while the parent has it mapped.
  NoteScratchRemoved(from);
}

void NoteScratchRemoved(std::string_view name) {
  const Scratch* file = Find(name);
  if (file == nullptr) return;
  if (changes.made() && changes->contains(file->made)) changes->at(file->made).size_bytes = TrueScratchSize(name);
  Take(name);
}

void InheritScratchFiles() {
  if (changes.made()) changes = {};
  if (renamed.made()) renamed = {};
}

PrivateVector<ScratchChange> ScratchChanges() {
  PrivateVector<ScratchChange> all;
  if (!changes.made()) return all;
  for (auto [made, change] : *changes) {
    if (names->contains(made)) change.size_bytes = TrueScratchSize(names->at(made));
    all.push_back(change);
  }
  return all;
}

void AdoptScratchChange(const ScratchChange& change, Moment forked) {
  if (!names->contains(change.made)) return;
  const PrivateString& name = names->at(change.made);
  NoteForParent(name, change.was_emptied != 0);
  Scratch& file = *Find(name);
  file.is_stale = true;
  const bool is_last = file.changed <= forked;
  if (is_last) file.changed = forked;
  file.replaces |= change.was_emptied != 0;
  if (change.was_emptied != 0) {
    TakeSize(name, file, is_last || TrueScratchSize(name) == change.size_bytes ? change.size_bytes : kUnknownSize);
  } else if (TrueScratchSize(name) == change.former_size) {
    TakeSize(name, file, change.size_bytes);
  } else if (change.size_bytes != change.former_size || change.size_bytes > TrueScratchSize(name)) {
    TakeSize(name, file, kUnknownSize);
  }
}

PrivateVector<Moment> RenamedScratchFiles() {
  return renamed.made() ? PrivateVector<Moment>(renamed->begin(), renamed->end()) : PrivateVector<Moment>();
}

void AdoptScratchRename(Moment made, Moment forked) {
  if (ConcernsParent(made)) renamed->insert(made);
  if (!names->contains(made)) return;
  const File file = {FileKind::kStored, PathOf(names->at(made))};
  if (Find(names->at(made))->written > forked || IsMappedToWrite(file.path) || TakesOthersText(file.path)) {
    FailTask(
        "a child renamed " + file.Name() +
        ", which its parent has written since the fork, has mapped for writing, or has as stdout or stderr: rename "
        "it in the parent");
  }
  EndDescriptorsOn(file);
}

std::uint64_t TrueScratchSize(std::string_view name) {
  const Scratch* file = Find(name);
  if (file != nullptr && !file->has_size) return kUnknownSize;
  return file != nullptr && file->unstored_size ? *file->unstored_size : StoredSize(name);
}

void AdoptScratchFile(std::string_view name, std::uint64_t size_bytes, bool replaces, Moment forked) {
  if (const Scratch* rival = Find(name)) {
    if (replaces) return AdoptScratchChange({.made = rival->made, .was_emptied = 1, .size_bytes = size_bytes}, forked);
    return AdoptScratchChange({.made = rival->made, .size_bytes = kUnknownSize}, forked);
  }
  TakeSize(name, Add(name, {.changed = forked, .replaces = replaces, .is_stale = true, .unstored_size = 0}),
           size_bytes);
}

void StoreAdoptedFile(std::string_view name) {
  Scratch* file = Find(name);
  if (file != nullptr && file->unstored_size) ResizeCopy(name, *std::exchange(file->unstored_size, {}));
}

void StoreAdoptedFilesIn(std::string_view folder_and_slash) {
  if (!files.made()) return;
  for (auto file = files->lower_bound(folder_and_slash); file != files->end(); ++file) {
    const std::string_view name = file->first;
    if (!name.starts_with(folder_and_slash)) break;
    if (!name.substr(folder_and_slash.size()).contains('/')) StoreAdoptedFile(name);
  }
}

void CheckIsNotStale(const File& file) {
  const Scratch* scratch = Find(StoredNameOf(file.path));
  if (scratch != nullptr && scratch->is_stale) FailAsStale(file.Name());
}

bool MayLackSizes() { return may_lack_sizes; }

void CheckSizeIsKnown(const File& file) {
  const Scratch* scratch = Find(StoredNameOf(file.path));
  if (scratch != nullptr && !scratch->has_size && scopes_without_sizes == 0) FailAsStale(file.Name());
}

WithoutSizes::WithoutSizes() { ++scopes_without_sizes; }
WithoutSizes::~WithoutSizes() { --scopes_without_sizes; }

}  // namespace tine::guest
