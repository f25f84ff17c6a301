#include "toolchain/guest/linux/name_changes.h"

#include <ranges>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/disputed_names.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

using enum NameChange;

// kRemoved is among them only if what the task inherited there has gone.
struct Changes {
  std::uint64_t bits = 0;
  std::uint64_t removed_stamp = 0;  // See StampAt.
  bool Has(NameChange change) const { return (bits & std::to_underlying(change)) != 0; }
};
constinit Lazy<PrivateMap<PrivateString, Changes>> changed;

constexpr std::uint32_t kUsualMode = ~0U;

// Followed by the path, and a link's target.
struct Record {
  Changes changes;
  FileKind kind;
  std::uint32_t mode;
  std::uint64_t replaces;  // See ScratchReplaces.
  timespec accessed, modified;
  std::uint64_t size_bytes;  // A scratch file's.
};

// Most of what children make is outputs and their folders, which the node brings.
bool ComesByItself(const File& file, Changes changes) {
  if (!file.exists()) return !changes.Has(kRemoved);
  const std::string_view name = StoredNameOf(file.path);
  return changes.bits == std::to_underlying(kMade) && !ModeAt(file.path) && !IsScratch(name) && IsStored(name);
}

struct Name {
  const Record& record;
  PrivateString path;
  std::string_view target;
};

PrivateVector<Name> NamesIn(std::span<const char> records) {
  PrivateVector<Name> names;
  while (!records.empty()) {
    names.push_back({Consume<Record>(records, 1).front(), PrivateString(ConsumeText(records)), ConsumeText(records)});
  }
  return names;
}

// Tells the user's file or link from any that has its name later. 0 for all else.
std::uint64_t StampAt(std::string_view path) {
  const abi::user_folder::Entry entry = UsersEntryAt(path);
  return S_ISDIR(entry.mode) ? 0 : entry.stamp;
}

// As a call with that path would.
void LearnWayTo(PrivateString path) {
  AdoptUsersPath(path);
  while (IsUsersPath(path = AbsolutePath(path, ".."))) LookAtUsersFile(path, S_IFDIR);
}

// What the child never saw stays, as if it had been written after the removal.
void AdoptRemoval(const Record& record, const PrivateString& path, Moment forked) {
  if (WasScratchChangedAfter(path, forked)) return;
  File file = FindFile(path);
  if (file.is_output() && record.kind != FileKind::kStored) return;
  const bool is_folder = file.kind == FileKind::kFolder;
  // What the child stored there may already hide the link that it removed.
  if (IsUsersPath(path) || !LinkAt(path).empty()) file = FindUnstored(path);
  if (!file.exists() || file.is_output() || StampAt(path) != record.changes.removed_stamp) return;
  if (is_folder && file.kind == FileKind::kFolder && !ListFolder(path).empty()) return;
  Unlink(file, ChangeKind::kRemoveForChild);
}

// Returns whether it has made a folder or a link.
bool AdoptName(const Record& record, const PrivateString& path, std::string_view target, Moment forked) {
  if (record.kind == FileKind::kStored && IsScratch(StoredNameOf(path))) {
    MakeFolder(AbsolutePath(path, ".."));
    AdoptScratchFile(path, record.size_bytes, record.replaces != 0, forked);
  }
  if (record.kind != FileKind::kFolder && record.kind != FileKind::kLink) return false;
  const File there = FindFile(path);
  if (there.path.empty() || (there.exists() && there.kind != FileKind::kLink)) {
    if (there.kind == record.kind || !IsUsersPath(path)) return false;
    FailTask("a child made " + path + ", and something else has since taken that name: give each a name of its own");
  }
  if (there.exists() && IsUsersPath(path)) Unlink(there);
  MakeLink(path, PrivateString(target));
  return true;
}

void AdoptAttributes(const Record& record, const PrivateString& path) {
  const std::optional<mode_t> mode = record.mode == kUsualMode ? std::nullopt : std::optional(record.mode);
  if ((record.changes.Has(kMade) || record.changes.Has(kMode)) && mode != ModeAt(path)) {
    ChangeAttributesAt(path).mode = mode;
  }
  if (!record.changes.Has(kTimes)) return;
  Attributes& attributes = ChangeAttributesAt(path);
  attributes.accessed = record.accessed;
  attributes.modified = record.modified;
  attributes.has_times = true;
}

void TellOfAdopted(const Record& record, const PrivateString& path, bool is_new) {
  if (is_new) return record.kind == FileKind::kLink ? TellOfLink(path) : TellOfFolder({record.kind, path});
  const bool is_old_folder = record.changes.Has(kRemoved) && S_ISDIR(UsersEntryAt(path).mode);
  if (!(record.changes.Has(kMode) || is_old_folder) || record.mode == kUsualMode) return;
  NoteNameChange(path, kMode);
  if (const File file = FindFile(path); file.exists()) TellOfMode(file, record.mode);
}

}  // namespace

void NoteNameChange(const PrivateString& path, NameChange change) {
  if (task.is_root() || !(path.starts_with("/out/") || (path.starts_with("/tmp/") && task.origin->keeps_heap))) return;
  Changes& changes = (*changed)[path];
  if (change != kRemoved) {
    changes.bits |= std::to_underlying(change);
  } else if (changes.Has(kMade) && !changes.Has(kRemoved)) {
    changed->erase(path);
  } else {
    changes = {std::to_underlying(kRemoved), changes.Has(kRemoved) ? changes.removed_stamp : StampAt(path)};
  }
}

void InheritNames() {
  if (changed.made()) changed = {};
  InheritNameUses();
}

PrivateVector<char> NameChanges() {
  PrivateVector<char> records;
  if (!changed.made()) return records;
  // A folder comes after what it holds.
  for (const auto& [path, changes] : *changed | std::views::reverse) {
    const File file = FindFile(path);
    // The parent could take its mode from another of the user's files.
    if (changes.Has(kMade) && IsUsersPath(path) && (changes.Has(kRemoved) || UsersEntryAt(path).mode != 0))
      ChangeAttributesAt(path).mode = file.Mode();
    if (ComesByItself(file, changes)) continue;
    const Attributes attributes = changes.Has(kTimes) ? AttributesAt(path) : Attributes{};
    const bool is_scratch = file.kind == FileKind::kStored && !file.is_output();
    const Record record = {changes,
                           file.kind,
                           ModeAt(path).value_or(kUsualMode),
                           ScratchReplaces(path) ? 1U : 0U,
                           attributes.accessed,
                           attributes.modified,
                           is_scratch ? TrueScratchSize(path) : 0};
    Append(records, std::span(&record, 1));
    AppendText(records, path);
    AppendText(records, file.kind == FileKind::kLink ? LinkAt(path) : "");
  }
  return records;
}

void AdoptNameChanges(std::span<const char> changes, Moment forked) {
  const PrivateVector<Name> names = NamesIn(changes);
  for (const Name& name : names) LearnWayTo(name.path);
  // Removals come first, to free the names of new folders.
  for (const auto& [record, path, target] : names) {
    if (record.changes.Has(kRemoved)) AdoptRemoval(record, path, forked);
  }
  for (const auto& [record, path, target] : names | std::views::reverse) {
    if (record.kind == FileKind::kMissing) continue;
    const bool is_new = record.changes.Has(kMade) && AdoptName(record, path, target, forked);
    AdoptAttributes(record, path);
    if (IsUsersPath(path)) TellOfAdopted(record, path, is_new);
    for (const NameChange change : {kMade, kMode, kTimes}) {
      if (record.changes.Has(change)) NoteNameChange(path, change);
    }
  }
}

}  // namespace tine::guest
