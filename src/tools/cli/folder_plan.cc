#include "tools/cli/folder_plan.h"

#include <unistd.h>

#include <ranges>
#include <set>

namespace tine {
namespace {

namespace fs = std::filesystem;
using abi::user_folder::Change;
using abi::user_folder::Entry;
using enum Change::Kind;
using enum Change::How;

// A name, as it will be once the steps so far have been taken.
struct Node {
  UserFileStatus status;  // Its mode is 0 if nothing has the name.
  fs::path origin;        // Where the file is now. Empty if a step makes it.
  std::optional<std::size_t> write_step;
  std::optional<mode_t> last_mode;                   // Set after all else, since it may shut the user out.
  std::map<fs::path, std::unique_ptr<Node>> inside;  // Those that have been looked at.

  bool exists() const { return status.entry.mode != 0; }
  bool is_folder() const { return S_ISDIR(status.entry.mode); }
};

std::unexpected<Error> Refuse(const fs::path& path, std::string_view why) {
  return Fail(ErrorKind::kUnavailable, "{} {}", path.native(), why);
}

constexpr std::string_view kChanged = "was changed by something else while the program ran";
constexpr std::string_view kWrittenAndMoved =
    "was written by one task, and removed or renamed by another beside it: join the one before the other begins";

// Moves to the end each that no later step needs.
void PutOffChildrensRemovals(std::vector<FolderPlan::Step>& steps) {
  std::set<fs::path> used, on_the_way;
  std::vector<FolderPlan::Step> early, late;
  for (FolderPlan::Step& step : steps | std::views::reverse) {
    bool can_wait = step.kind == kRemoveForChild && !on_the_way.contains(step.path);
    for (fs::path above; const fs::path& part : step.path) can_wait = can_wait && !used.contains(above /= part);
    for (const fs::path& path : {step.path, step.kind == kRename ? step.other : step.path}) {
      if (can_wait) break;
      used.insert(path);
      for (fs::path above; const fs::path& part : path) on_the_way.insert(above /= part);
    }
    (can_wait ? late : early).push_back(std::move(step));
  }
  steps.assign(early.rbegin(), early.rend());
  steps.insert(steps.end(), late.rbegin(), late.rend());
}

class Planner {
 public:
  Planner(const FolderChanges& changes, mode_t umask) : changes_(changes), umask_(umask) {}

  // Takes the root's first `count` changes.
  Result<> AddRoots(std::size_t count) {
    here_ = {TRY(UserFileStatus::Of(".")), "."};
    top_ = {TRY(UserFileStatus::Of("/")), "/"};
    for (std::size_t i = 0; i < count; ++i) {
      const FolderChange& change = changes_.of_root[i];
      const bool removes = change.kind == kRemove || change.kind == kRemoveForChild;
      if ((removes || change.kind == kRename) && change.stamp != 0) vacated_.emplace(change.path, change.stamp);
      if (removes) last_uses_[change.path].removal = i;
      if (!removes) NoteUse(change.kind == kRename ? change.other : change.path, change, i);
    }
    for (const auto& [path, name] : changes_.of_children) {
      if (name.write) NoteUse(path, *name.write, count);
    }
    for (const FolderChange& change : std::span(changes_.of_root).subspan(count)) {
      if (change.kind == kSetMode || (change.kind == kMakeFolder && change.mode != (ACCESSPERMS & ~umask_))) {
        unset_modes_.insert(change.path);
      }
    }
    for (next_ = 0; next_ < count; ++next_) TRY(Add(changes_.of_root[next_]));
    return {};
  }

  Result<> AddOutput(const fs::path& path, const Output& output, bool is_cut_short) {
    if (Node* node = TRY(Find(path)); node->write_step) {
      plan_.steps[*node->write_step].output = &output;
      return {};
    }
    const auto told = changes_.of_children.find(path);
    const FolderChanges::OfChild child = told == changes_.of_children.end() ? FolderChanges::OfChild() : told->second;
    const std::optional<fs::path> obstacle = TRY(ObstacleTo(path));
    const bool needs_root = child.write && child.write->name != Change::Name::kUntouched &&
                            (obstacle || child.write->name == Change::Name::kTakenByRename);
    // The root may have copied the old file first.
    const bool overwrites = child.write && child.write->how != kAppend && obstacle && next_ < changes_.of_root.size();
    if (is_cut_short && (!child.write || needs_root || overwrites || LacksRootsMode(path))) {
      plan_.undone.push_back(path);
      return {};
    }
    if (child.write && WasMovedUnseen(path, *TRY(Find(path)), *child.write)) return Refuse(path, kWrittenAndMoved);
    if (obstacle && (child.is_disputed || (!child.write && !S_ISREG(TRY(Find(path))->status.entry.mode)))) {
      return Refuse(path, "is there already, and the run does not say how it was written");
    }
    if (child.is_disputed && child.write->how == kAppend && child.write->kept_bytes != 0) {
      return Refuse(path, "was written by several tasks, and the run does not say whose file it has");
    }
    const Change write = child.write.value_or(Change{.kind = kWrite,
                                                     .how = kEmptyFirst,
                                                     .mode = static_cast<std::uint16_t>(DEFFILEMODE & ~umask_),
                                                     .asked_mode = DEFFILEMODE});
    const std::optional<mode_t> roots_mode = TRY(Find(path))->last_mode;
    if (obstacle && write.name == Change::Name::kFreed) TRY(Remove({{.kind = kRemove}, *obstacle}));
    TRY(Write({write, path}));
    Node* node = TRY(Find(path));
    plan_.steps.back().output = &output;
    // If the child was given the mode that the root set, then its own change is the later one.
    if (roots_mode && *roots_mode != write.mode && (!obstacle || write.name != Change::Name::kFreed)) {
      node->last_mode = roots_mode;
    } else if (child.changed_mode) {
      node->last_mode = child.changed_mode;
    }
    return {};
  }

  // Whether the root wrote a file that the run lacks.
  bool LacksAFile() const {
    return std::ranges::any_of(live_writes_, [&](std::size_t step) { return plan_.steps[step].output == nullptr; });
  }

  Result<FolderPlan> Finish() && {
    for (const auto& [step, stamp] : stamps_before_writes_) {
      const FolderPlan::Step& write = plan_.steps[step];
      const bool would_undo = write.how == kExclusive || (write.how == kUpdate && write.stamp != stamp);
      if (write.output != nullptr && would_undo) return Refuse(write.path, kChanged);
    }
    for (const FolderPlan::Step& step : plan_.steps) {
      const std::uint64_t unstored_bytes = step.output == nullptr ? 0 : step.output->unstored_bytes;
      if (unstored_bytes > (step.how == kAppend ? step.kept_bytes : 0)) {
        return Refuse(step.path, "was written by several tasks, and the run has only what one of them appended");
      }
    }
    for (const auto& [identity, path] : written_and_removed_) {
      if (names_left_[identity] > 0) return Refuse(path, "was written and then removed, but has another name");
    }
    PutOffChildrensRemovals(plan_.steps);
    AddLastModes(here_, ".");
    AddLastModes(top_, "/");
    return std::move(plan_);
  }

 private:
  struct Use {
    std::size_t change = 0;
    bool appends = false;
    std::size_t removal = 0;
  };

  void NoteUse(const fs::path& path, const Change& change, std::size_t index) {
    for (fs::path above; const fs::path& part : path) last_uses_[above /= part].change = index;
    last_uses_[path].appends = change.kind == kWrite && change.how == kAppend;
  }

  // Whether the name has lost or gained a file since the writer's fork. A join does not find that for a tool's write.
  bool WasMovedUnseen(const fs::path& path, const Node& node, const Change& write) const {
    if (write.name == Change::Name::kFreed || node.status.entry.stamp == write.stamp) return false;
    return vacated_.contains({path, write.stamp}) ||
           (write.name == Change::Name::kUntouched && !node.origin.empty() && node.origin.lexically_normal() != path);
  }

  bool LacksRootsMode(const fs::path& path) const {
    fs::path above;
    return std::ranges::any_of(path, [&](const fs::path& part) { return unset_modes_.contains(above /= part); });
  }

  static Result<Node*> Inside(Node& folder, const fs::path& name) {
    std::unique_ptr<Node>& node = folder.inside[name];
    if (node) return node.get();
    node = std::make_unique<Node>();
    if (folder.origin.empty() || !folder.is_folder()) return node.get();
    node->status = TRY(UserFileStatus::Of(folder.origin / name));
    if (const int error = node->status.entry.error; error != 0 && error != ENOENT) {
      return Refuse(folder.origin / name, "cannot be reached: " + std::generic_category().message(error));
    }
    if (node->exists()) node->origin = folder.origin / name;
    return node.get();
  }

  Result<Node*> Find(const fs::path& path) {
    Node* node = path.is_absolute() ? &top_ : &here_;
    for (const fs::path& part : path.relative_path()) {
      if (part != ".") node = TRY(Inside(*node, part));
    }
    return node;
  }

  // What has that name, or is no folder and has the name of one above it.
  Result<std::optional<fs::path>> ObstacleTo(const fs::path& path) {
    for (fs::path above; const fs::path& part : path) {
      const Node* node = TRY(Find(above /= part));
      if (node->exists() && (above == path || !node->is_folder())) return above;
    }
    return std::nullopt;
  }

  // Before a name is made or removed. A program need not make a file's folder.
  Result<> PrepareFolderOf(const fs::path& path) {
    const fs::path above = path.parent_path();
    const Node* folder = TRY(Find(above));
    if (!folder->exists()) {
      const auto told = changes_.of_children.find(above);
      Change made{
          .kind = kMakeFolder, .mode = static_cast<std::uint16_t>(ACCESSPERMS & ~umask_), .asked_mode = ACCESSPERMS};
      if (told != changes_.of_children.end() && told->second.folder_mode) {
        made.mode = *told->second.folder_mode;
        made.asked_mode = told->second.asked_folder_mode;
      }
      return MakeFolder({made, above});
    }
    if (!folder->is_folder()) return Refuse(above, "is not a folder");
    if ((folder->status.entry.denied & (W_OK | X_OK)) != 0)
      return Refuse(path, "is in a folder that you may not change");
    return {};
  }

  Result<> Make(const FolderChange& change, mode_t type) {
    TRY(PrepareFolderOf(change.path));
    Node* node = TRY(Find(change.path));
    if (node->exists()) return Refuse(change.path, kChanged);
    const mode_t inherited = type == S_IFDIR ? TRY(Find(change.path.parent_path()))->status.entry.mode & S_ISGID : 0;
    node->status = {{.mode = static_cast<std::uint16_t>(type | inherited)}};
    const bool would_shut_out = type == S_IFDIR && (change.mode & S_IRWXU) != S_IRWXU;
    if (!node->last_mode && ((change.mode & umask_) != 0 || would_shut_out)) node->last_mode = change.mode | inherited;
    plan_.steps.push_back({change, nullptr, /*is_new=*/true});
    return {};
  }

  Result<> MakeFolder(const FolderChange& change) {
    return TRY(Find(change.path))->is_folder() ? Result<>() : Make(change, S_IFDIR);
  }

  Result<> Write(const FolderChange& change) {
    Node* node = TRY(Find(change.path));
    if (node->write_step) {
      Change::How& how = plan_.steps[*node->write_step].how;
      how = std::max(how, change.how);
      return {};
    }
    if (change.kind == kAmend) return {};
    if (node->exists()) {
      if (!S_ISREG(node->status.entry.mode)) return Refuse(change.path, kChanged);
      if ((node->status.entry.denied & W_OK) != 0) return Refuse(change.path, "is a file that you may not write");
      if (node->status.names > 1 && !written_.insert(node->status.entry.identity).second) {
        return Refuse(change.path, "was written by several tasks, under different names");
      }
      stamps_before_writes_[plan_.steps.size()] = node->status.entry.stamp;
      plan_.steps.push_back({change});
    } else {
      TRY(Make(change, S_IFREG));
    }
    node->write_step = plan_.steps.size() - 1;
    live_writes_.insert(*node->write_step);
    return {};
  }

  // The file is about to lose that name.
  Result<> Vacate(const fs::path& path, Node& node) {
    std::error_code error;
    if (node.is_folder() && !node.origin.empty()) {
      for (fs::directory_iterator entry(node.origin, error); !error && entry != end(entry); entry.increment(error)) {
        TRY(Inside(node, entry->path().filename()));
      }
    }
    if (error) return Refuse(path, "cannot be listed: " + error.message());
    if (std::ranges::any_of(node.inside, [](const auto& name) { return name.second->exists(); })) {
      return Refuse(path, "cannot be removed, since it is not empty");
    }
    const std::uint64_t identity = node.status.entry.identity;
    if (node.status.names > 1) --names_left_.try_emplace(identity, node.status.names).first->second;
    if (node.write_step) {
      live_writes_.erase(*node.write_step);
      if (node.status.names > 1 && plan_.steps[*node.write_step].how != kAppend) written_and_removed_[identity] = path;
    }
    node = {};
    return {};
  }

  Result<> Remove(const FolderChange& change) {
    TRY(PrepareFolderOf(change.path));
    Node* node = TRY(Find(change.path));
    const auto told = changes_.of_children.find(change.path);
    if (node->status.names > 1 && told != changes_.of_children.end() && told->second.has_changed_users) {
      written_and_removed_[node->status.entry.identity] = change.path;
    }
    TRY(Vacate(change.path, *node));
    plan_.steps.push_back({change});
    return {};
  }

  // What another process wrote after the program had removed the name would have been a new file. It stays, unless the
  // program went on to put its own there.
  Result<> RemoveIfAsSeen(const FolderChange& change) {
    Node* node = TRY(Find(change.path));
    if (!node->exists()) return {};
    if (node->origin.empty() || node->is_folder() || node->status.entry.stamp == change.stamp) return Remove(change);
    const Use use = last_uses_[change.path];
    const bool is_reused = use.change > next_ && use.change > use.removal;
    const bool was_free = node->write_step && plan_.steps[*node->write_step].how == kExclusive;
    if (node->origin.lexically_normal() != change.path || (is_reused && (use.appends || was_free))) {
      return Refuse(node->origin.lexically_normal(), kChanged);
    }
    if (is_reused) return Remove(change);
    if (node->write_step) live_writes_.erase(*std::exchange(node->write_step, std::nullopt));
    return {};
  }

  // Benches that run side by side may each make the same link to their own log.
  Result<> MakeLink(const FolderChange& change) {
    if (S_ISLNK(TRY(Find(change.path))->status.entry.mode)) TRY(Remove({{.kind = kRemove}, change.path}));
    return Make(change, S_IFLNK);
  }

  Result<> Rename(const FolderChange& change) {
    Node* from = TRY(Find(change.path));
    if (!from->exists() && TRY(Find(change.other))->status.entry.stamp == change.stamp && change.stamp != 0) {
      return {};  // Another process has done just that.
    }
    if (from->write_step) {
      const Change& write = plan_.steps[*from->write_step];
      if (write.how != kAppend && write.stamp != from->status.entry.stamp) return Refuse(change.path, kChanged);
    }
    if (!from->exists() || abi::user_folder::IsWithin(change.other.native(), change.path.native())) {
      return Refuse(change.path, kChanged);
    }
    // The program made that folder, and so did another process, whose files would go with it.
    if (from->is_folder() && change.stamp == 0 && !from->origin.empty()) return Refuse(change.path, kChanged);
    TRY(PrepareFolderOf(change.path));
    TRY(PrepareFolderOf(change.other));
    Node* to = TRY(Find(change.other));
    if (from == &here_ || (to->exists() && to->is_folder() != from->is_folder())) return Refuse(change.other, kChanged);
    if (change.how == kExclusive && !to->origin.empty()) return Refuse(change.other, kChanged);
    TRY(Vacate(change.other, *to));
    *to = std::exchange(*from, {});
    plan_.steps.push_back({change});
    return {};
  }

  // It may be for a child's file, which is not there yet.
  Result<> SetMode(FolderChange change) {
    Node* node = TRY(Find(change.path));
    node->last_mode = change.mode;
    if (!node->exists() || S_ISLNK(node->status.entry.mode)) return {};
    if ((node->status.entry.denied & Entry::kChangeMode) != 0) return Refuse(change.path, "is another account's");
    node->status.entry.denied = 0;
    if (node->status.names > 1) last_modes_[node->status.entry.identity] = change.mode;
    change.mode |= node->is_folder() ? S_IRWXU : S_IWUSR;
    plan_.steps.push_back({std::move(change)});
    return {};
  }

  Result<> Add(const FolderChange& change) {
    switch (change.kind) {
      case kWrite:
      case kAmend:
        return Write(change);
      case kMakeFolder:
        return MakeFolder(change);
      case kMakeLink:
        return MakeLink(change);
      case kRemove:
      case kRemoveForChild:
        return RemoveIfAsSeen(change);
      case kRename:
        return Rename(change);
      case kSetMode:
        return SetMode(change);
      case kDispute:
        return Refuse(change.path, kWrittenAndMoved);
    }
    return Refuse(change.path, "was changed in a way that this release does not know");
  }

  void AddLastModes(const Node& node, const fs::path& path) {
    for (const auto& [name, inner] : node.inside) AddLastModes(*inner, path / name);
    if (!node.last_mode || !node.exists() || S_ISLNK(node.status.entry.mode)) return;
    const auto shared = last_modes_.find(node.status.entry.identity);
    const mode_t mode = shared == last_modes_.end() ? *node.last_mode : shared->second;
    plan_.steps.push_back({{{.kind = kSetMode, .mode = static_cast<std::uint16_t>(mode)}, path}});
  }

  const FolderChanges& changes_;
  const mode_t umask_;
  Node here_, top_;       // The current folder, and "/".
  std::size_t next_ = 0;  // Of the root's changes.
  FolderPlan plan_;
  std::set<fs::path> unset_modes_;                             // By the changes that are not taken.
  std::set<std::pair<fs::path, std::uint64_t>> vacated_;       // Names that the user's files lose, and their stamps.
  std::map<fs::path, Use> last_uses_;                          // Of a name, or of one below it.
  std::set<std::size_t> live_writes_;                          // The steps whose files still have names.
  std::map<std::size_t, std::uint64_t> stamps_before_writes_;  // By step, for files that are there already.
  std::map<std::uint64_t, std::uint32_t> names_left_;          // By identity, for files with hard links.
  std::map<std::uint64_t, fs::path> written_and_removed_;      // Likewise.
  std::set<std::uint64_t> written_;                            // Likewise.
  std::map<std::uint64_t, mode_t> last_modes_;                 // Likewise.
};

// How many of the root's changes can be made without its files. One of those may have taken the name that a removal
// freed, so that is made only if something else is known to take it.
std::size_t CountSafeChanges(const FolderChanges& changes, std::span<const Output> outputs, const UserFolder& folder) {
  std::set<fs::path> kept;
  for (const Output& output : outputs) kept.insert(folder.PathOf(output.name).value_or(""));
  const std::vector<FolderChange>& all = changes.of_root;
  for (std::size_t i = 0; i < all.size(); ++i) {
    const fs::path& path = all[i].path;
    const bool is_taken = (kept.contains(path) && changes.of_children.contains(path)) ||
                          (i + 1 < all.size() && all[i + 1].kind == kRename && all[i + 1].other == path);
    if (all[i].kind == kWrite || all[i].kind == kRemoveForChild || (all[i].kind == kRemove && !is_taken)) return i;
  }
  return all.size();
}

}  // namespace

Result<FolderPlan> FolderPlan::For(const FolderChanges& changes, std::span<const Output> outputs, bool is_aborted,
                                   const UserFolder& folder) {
  if (changes.written_and_moved) return Refuse(*changes.written_and_moved, kWrittenAndMoved);
  const std::vector<FolderChange>& roots = changes.of_root;
  for (bool is_cut_short = is_aborted;; is_cut_short = true) {
    Planner planner(changes, folder.umask());
    TRY(planner.AddRoots(is_cut_short ? CountSafeChanges(changes, outputs, folder) : roots.size()));
    for (const Output& output : outputs) TRY(planner.AddOutput(TRY(folder.PathOf(output.name)), output, is_cut_short));
    if (!planner.LacksAFile()) return std::move(planner).Finish();
  }
}

}  // namespace tine
