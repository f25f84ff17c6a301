#include "tools/cli/folder_changes.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

using abi::user_folder::Change;
using abi::user_folder::kChange;
using enum Change::Kind;

Result<std::vector<FolderChange>> ChangesIn(GivenLog::Chain chain, const UserFolder& folder) {
  std::vector<FolderChange> changes;
  while (const std::optional<LogEntry> entry = chain.Next()) {
    std::string_view text = entry->request.name;
    if (!text.starts_with(kChange) || text.size() < kChange.size() + sizeof(Change)) continue;
    Change change{};
    std::memcpy(&change, text.data() + kChange.size(), sizeof change);
    text.remove_prefix(kChange.size() + sizeof change);
    const std::string_view other = text.substr(text.find('\0') + 1);
    changes.push_back({change, TRY(folder.PathOf(text.substr(0, text.find('\0')))),
                       change.kind == kRename ? TRY(folder.PathOf(other)) : std::filesystem::path(other)});
  }
  return changes;
}

bool HaveOneEffect(const Change& a, const Change& b) {
  return std::min(a.how, Change::How::kEmptyFirst) == std::min(b.how, Change::How::kEmptyFirst) && a.name == b.name &&
         (a.how != Change::How::kAppend || a.kept_bytes == b.kept_bytes);
}

void AddChild(const std::vector<FolderChange>& changes, FolderChanges& all) {
  std::map<std::filesystem::path, FolderChanges::OfChild> own;
  for (const FolderChange& change : changes) {
    FolderChanges::OfChild& name = own[change.path];
    if (change.kind == kWrite) {
      name.write = change;
      all.of_children[change.path].has_changed_users |=
          change.stamp != 0 && change.how != Change::How::kAppend && change.name != Change::Name::kFreed;
      if (name.changed_mode) name.changed_mode = change.mode;  // It may be another file by now.
    }
    if (change.kind == kRemove) name.write.reset();
    if (change.kind == kAmend && name.write) name.write->how = std::max(name.write->how, change.how);
    if (change.kind == kSetMode) name.changed_mode = change.mode;
    if (change.kind == kMakeFolder || change.kind == kSetMode) {
      name.folder_mode = change.mode;
      name.asked_folder_mode = change.asked_mode;
    }
  }
  for (const auto& [path, name] : own) {
    FolderChanges::OfChild& merged = all.of_children[path];
    if (name.folder_mode) merged.folder_mode = *name.folder_mode & merged.folder_mode.value_or(ALLPERMS);
    merged.asked_folder_mode &= name.asked_folder_mode;
    if (!name.write) continue;
    merged.is_disputed |= merged.write && !HaveOneEffect(*merged.write, *name.write);
    merged.write = name.write;
    merged.changed_mode = name.changed_mode;
  }
}

}  // namespace

Result<FolderChanges> FolderChanges::Read(const GivenLog& log, const UserFolder& folder) {
  FolderChanges all;
  for (const auto& [task, chain] : log.chains()) {
    std::vector<FolderChange> changes = TRY(ChangesIn(chain, folder));
    const auto dispute = std::ranges::find(changes, kDispute, &FolderChange::kind);
    if (dispute != changes.end()) all.written_and_moved = dispute->path;
    if (task.is_root()) {
      all.of_root = std::move(changes);
    } else {
      AddChild(changes, all);
    }
  }
  return all;
}

}  // namespace tine
