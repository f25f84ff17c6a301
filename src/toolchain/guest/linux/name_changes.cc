#include "toolchain/guest/linux/name_changes.h"

#include <ranges>

#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

using enum NameChange;

// kRemoved is among them only if what the task inherited there has gone.
struct Changes {
  std::uint32_t bits = 0;
  bool Has(NameChange change) const { return (bits & std::to_underlying(change)) != 0; }
};
constinit Lazy<PrivateMap<PrivateString, Changes>> changed;

constexpr std::uint32_t kUsualMode = ~0U;

// Followed by the path, and a link's target.
struct Record {
  Changes changes;
  FileKind kind;
  std::uint32_t mode;
  std::uint32_t replaces;  // See ScratchReplaces.
  timespec accessed, modified;
  std::uint64_t size_bytes;  // A scratch file's.
};

// Most of what children make is outputs and their folders, which the node brings.
bool ComesByItself(const File& file, Changes changes) {
  if (!file.exists()) return !changes.Has(kRemoved);
  const std::string_view name = StoredNameOf(file.path);
  return changes.bits == std::to_underlying(kMade) && !ModeAt(file.path) && !IsScratch(name) && IsStored(name);
}

void ForEachRecord(std::span<const char> records, auto visit) {
  while (!records.empty()) {
    const Record& record = Consume<Record>(records, 1).front();
    const PrivateString path(ConsumeText(records));
    visit(record, path, ConsumeText(records));
  }
}

void AdoptRemoval(const PrivateString& path, Moment forked) {
  if (WasScratchChangedAfter(path, forked)) return;  // The child never saw those bytes.
  const File file = FindFile(path);
  if (!file.exists() || file.is_output() || file.kind == FileKind::kInput) return;
  if (file.kind != FileKind::kFolder || ListFolder(path).empty()) Unlink(file, /*is_told=*/false);
}

void AdoptName(const Record& record, const PrivateString& path, std::string_view target, Moment forked) {
  if (record.kind == FileKind::kStored && IsScratch(StoredNameOf(path))) {
    MakeFolder(AbsolutePath(path, ".."));
    return AdoptScratchFile(path, record.size_bytes, record.replaces != 0, forked);
  }
  if (record.kind != FileKind::kFolder && record.kind != FileKind::kLink) return;
  const File there = FindFile(path);
  if (there.path.empty() || (there.exists() && there.kind != FileKind::kLink)) return;
  MakeLink(path, PrivateString(target));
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

}  // namespace

void NoteNameChange(const PrivateString& path, NameChange change) {
  if (task.is_root() || !(path.starts_with("/out/") || (path.starts_with("/tmp/") && task.origin->keeps_heap))) return;
  Changes& changes = (*changed)[path];
  if (change != kRemoved) {
    changes.bits |= std::to_underlying(change);
  } else if (changes.Has(kMade) && !changes.Has(kRemoved)) {
    changed->erase(path);
  } else {
    changes = {std::to_underlying(kRemoved)};
  }
}

void InheritNames() {
  if (changed.made()) changed = {};
}

PrivateVector<char> NameChanges() {
  PrivateVector<char> records;
  if (!changed.made()) return records;
  // A folder comes after what it holds.
  for (const auto& [path, changes] : *changed | std::views::reverse) {
    const File file = FindFile(path);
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
  // Removals come first, to free the names of new folders. The parent must see the user's folder as it will be left.
  ForEachRecord(changes, [&](const Record& record, const PrivateString& path, std::string_view) {
    if (record.changes.Has(kRemoved) && !IsUsersPath(path)) AdoptRemoval(path, forked);
  });
  ForEachRecord(changes, [&](const Record& record, const PrivateString& path, std::string_view target) {
    if (record.kind == FileKind::kMissing) return;
    if (record.changes.Has(kMade) && !IsUsersPath(path)) AdoptName(record, path, target, forked);
    AdoptAttributes(record, path);
    for (const NameChange change : {kMade, kMode, kTimes}) {
      if (record.changes.Has(change)) NoteNameChange(path, change);
    }
  });
}

}  // namespace tine::guest
