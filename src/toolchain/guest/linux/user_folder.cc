#include "toolchain/guest/linux/user_folder.h"

#include <dirent.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/disputed_names.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/unstored_bytes.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

namespace folder = abi::user_folder;
using folder::Change;

constexpr std::uint64_t kSpacing = folder::kMostFileBytes + 1;
constexpr std::size_t kMostRememberedMisses = 1024;

struct Known {
  // The path that the user's host has for it, if the task has changed that. Empty if it has none.
  std::optional<PrivateString> origin;
  bool was_asked = false;
  folder::Entry entry{};
  PrivateString link;
  std::optional<Change> write;  // The last that was told, by the task at `writer_depth`.
  std::uint32_t writer_depth = 0;
  HowWritten amended = HowWritten::kAppend;
};
constinit Lazy<PrivateMap<PrivateString, Known>> known;

// An open file may lose its path, so its `input` says which of these it is.
struct Source {
  std::uint64_t identity;
  PrivateString origin;
  PrivateString copy;  // The path of the output that has taken its place.
  std::uint32_t copiers_depth = 0;
};
constinit Lazy<PrivateVector<Source>> sources;
constinit Lazy<PrivateMap<std::uint64_t, std::uint64_t>> source_by_identity;

constinit Lazy<PrivateMap<std::uint64_t, mode_t>> new_mode_by_identity;
constinit Lazy<PrivateSet<PrivateString>> misses;
constinit Lazy<PrivateSet<PrivateString>> seen_free;
constinit bool are_looks_blind = false;

void AddSeenFree(const PrivateString& path) {
  if (seen_free->insert(path).second && !task.is_root()) NoteNameFree(path);
}

bool WasSeenFree(std::string_view path) {
  if (!seen_free.made() || UsersEntryAt(path).mode != 0) return false;
  for (; !path.empty() && !seen_free->contains(path); path = path.substr(0, path.rfind('/'))) {
    if (UsersEntryAt(path).mode != 0) return false;  // A listing says nothing of what is in the folders that it names.
  }
  return !path.empty();
}

HowWritten Meant(HowWritten how, std::string_view path) {
  return how == HowWritten::kEmptyFirst && WasSeenFree(path) ? HowWritten::kExclusive : how;
}

Known* KnownAt(std::string_view path) {
  if (!known.made()) return nullptr;
  const auto found = known->find(path);
  return found == known->end() ? nullptr : &found->second;
}

Source& SourceOf(const File& file) { return sources->at((file.input.begin - abi::kMemoryLimit) / kSpacing); }

std::uint64_t NumberOfSource(std::uint64_t identity) {
  const auto [number, is_new] = source_by_identity->emplace(identity, sources->size());
  if (is_new) sources->push_back({identity});
  return number->second;
}

void NoteCopy(std::uint64_t identity, std::string_view path) {
  Source& source = sources->at(NumberOfSource(identity));
  source.copy = path;
  source.copiers_depth = task.depth;
}

void NoteCopy(const Known& file, const PrivateString& path) {
  if (file.write && S_ISREG(file.entry.mode)) NoteCopy(file.entry.identity, path);
}

PrivateString OriginOf(std::string_view path) {
  for (std::string_view above = path; !above.empty(); above = above.substr(0, above.rfind('/'))) {
    const Known* file = KnownAt(above);
    if (file == nullptr || !file->origin) continue;
    return file->origin->empty() ? "" : PrivateString(*file->origin).append(path.substr(above.size()));
  }
  return PrivateString(path);
}

PrivateString Joined(auto... parts) {
  PrivateString text;
  (text.append(parts), ...);
  return text;
}

constexpr std::string_view kNul("\0", 1);
std::string_view TextOf(const auto& value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

// Returns the size of the answer.
std::uint64_t Ask(std::string_view question, std::uint64_t most_bytes = UINT32_MAX, std::uint64_t offset = 0) {
  if (!IsStartedDirectly()) return 0;
  const std::uint64_t size_bytes = CallNode(Call::kReadLive, abi::ReadLive{ArrayOf(question), offset, most_bytes});
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

void Tell(const Change& change, std::string_view path, std::string_view other = {}) {
  if (IsUsersPath(path)) Ask(Joined(folder::kChange, TextOf(change), StoredNameOf(path), kNul, other), 0);
}

std::uint64_t ReadSource(std::uint64_t identity, std::string_view origin, std::uint64_t offset, std::span<char> bytes) {
  const PrivateString question = Joined(folder::kRead, TextOf(identity), StoredNameOf(origin));
  for (std::uint64_t done = 0;;) {
    const std::uint64_t size_bytes = Ask(question, std::min(bytes.size() - done, abi::kMiB), offset + done);
    TakeAnswer(bytes.data() + done, size_bytes);
    SpendOnBytes(size_bytes);
    done += size_bytes;
    if (size_bytes < abi::kMiB || done == bytes.size()) return done;
  }
}

// Returns an errno, or 0.
int LookUp(const PrivateString& path) {
  const PrivateString origin = OriginOf(path);
  const PrivateVector<char> answer =
      TakeAnswer(origin.empty() ? 0 : Ask(Joined(folder::kLookUp, StoredNameOf(origin))));
  folder::Entry entry{.error = ENOENT};
  if (answer.size() >= sizeof entry) std::memcpy(&entry, answer.data(), sizeof entry);
  if (entry.error != 0) {
    if (Known* former = KnownAt(path)) *former = {.origin = former->origin};
    return entry.error;
  }
  std::string_view rest = std::string_view(answer).substr(sizeof entry);
  Known& file = (*known)[path];
  file = {.origin = file.origin, .was_asked = true, .entry = entry, .link = PrivateString(TakePart(rest, '\0'))};
  if (const std::string_view place = TakePart(rest, '\0'); !place.empty()) AddLinkedPlace(place);
  while (!rest.empty()) {
    const std::string_view link = TakePart(rest, '\0');
    AddLinkOnTheWay(link, TakePart(rest, '\0'));
  }
  return 0;
}

// What is known of a file and of all that is in it, by the rest of their paths.
PrivateMap<PrivateString, Known> TakeKnown(const PrivateString& top) {
  PrivateMap<PrivateString, Known> taken;
  const auto take = [&](auto file) {
    if (file) taken.emplace(file.key().substr(top.size()), std::move(file.mapped()));
  };
  take(known->extract(top));
  const PrivateString prefix = top + "/";
  for (auto next = known->lower_bound(prefix); next != known->end() && next->first.starts_with(prefix);) {
    take(known->extract(next++));
  }
  return taken;
}

bool IsOwnOutput(const Known& file) { return file.write && file.writer_depth == task.depth; }
bool IsUsersFileOrLink(const Known& file) { return file.entry.mode != 0 && !S_ISDIR(file.entry.mode); }

void NoteNameLost(const Known& file, const PrivateString& path) {
  if (IsUsersFileOrLink(file)) NoteNameMoved(path);
  if (!IsOwnOutput(file)) return;
  ForgetNameWritten(path);
  if (!task.is_root()) Tell({.kind = Change::Kind::kRemove}, path);
}

void NoteNameTaken(const Known& file, const PrivateString& path) {
  if (IsUsersFileOrLink(file)) NoteNameMoved(path);
  if (IsOwnOutput(file)) NoteNameWritten(path);
}

FileKind KindOfEntry(char type) {
  if (type == DT_DIR || type == DT_LNK) return type == DT_DIR ? FileKind::kFolder : FileKind::kLink;
  return type == DT_REG ? FileKind::kStored : type == DT_FIFO ? FileKind::kPipe : FileKind::kNull;
}

void ListMovedFiles(const PrivateString& path, FolderEntries& entries) {
  if (!known.made()) return;
  const PrivateString prefix = path + "/";
  for (auto next = known->lower_bound(prefix); next != known->end() && next->first.starts_with(prefix); ++next) {
    const auto& [inner, file] = *next;
    if (file.origin && file.entry.mode != 0 && inner.find('/', prefix.size()) == inner.npos) {
      entries.emplace(inner.substr(prefix.size()), KindOfEntry(IFTODT(file.entry.mode)));
    }
  }
}

}  // namespace

bool IsStdoutUsersTerminal() { return Ask(folder::kTerminal, 1) != 0; }

std::optional<mode_t> UsersUmask() {
  std::uint32_t mask = 0;
  if (Ask(folder::kUmask, sizeof mask) != sizeof mask) return std::nullopt;
  TakeAnswer(&mask, sizeof mask);
  return mask;
}

File FindUsersFile(const PrivateString& path) {
  if (!IsUsersPath(path)) {
    if (!LinkOnTheWay(path).empty()) return {FileKind::kLink, path};
    return {IsFolderOnTheWay(path) ? FileKind::kFolder : FileKind::kMissing, path};
  }
  if (const int error = LookUp(path); error != 0) return error == ENOENT ? File{.path = path} : Missing(error);
  const folder::Entry entry = UsersEntryAt(path);
  if (S_ISDIR(entry.mode) || S_ISLNK(entry.mode)) return {KindOfEntry(IFTODT(entry.mode)), path};
  const std::uint64_t number = NumberOfSource(entry.identity);
  sources->at(number).origin = OriginOf(path);
  const abi::Address begin = abi::kMemoryLimit + number * kSpacing;
  return {FileKind::kInput, path, {begin, begin + std::min(entry.size_bytes, folder::kMostFileBytes)}};
}

void LookAtUsersFile(const PrivateString& path, mode_t type) {
  if (!IsUsersPath(path)) return;
  Known& file = (*known)[path];
  if (file.was_asked || file.write) return;
  LookUp(path);
  if ((file.entry.mode & S_IFMT) != type) file = {.origin = file.origin, .was_asked = true};
}

folder::Entry UsersEntryAt(std::string_view path) {
  const Known* file = KnownAt(path);
  return file == nullptr ? folder::Entry{} : file->entry;
}

std::string_view UsersLinkAt(std::string_view path) {
  if (!IsUsersPath(path)) return LinkOnTheWay(path);
  const Known* file = KnownAt(path);
  return file == nullptr ? std::string_view() : file->link;
}

std::optional<mode_t> NewModeOfUsersFile(std::string_view path) {
  if (!new_mode_by_identity.made()) return std::nullopt;
  const auto found = new_mode_by_identity->find(UsersEntryAt(path).identity);
  return found == new_mode_by_identity->end() ? std::nullopt : std::optional(found->second);
}

void CheckIsOrdinary(const File& file) {
  if (!IsUsersFile(file) || S_ISREG(UsersEntryAt(file.path).mode)) return;
  FailTask(file.path + " is a pipe, a socket or a device: use an ordinary file, stdin or stdout");
}

File FollowHardLink(File file) {
  if (!IsUsersFile(file) || SourceOf(file).copy.empty()) return file;
  if (IsUnlinked(SourceOf(file).copy)) {
    FailTask(file.Name() + " was written by another name, which has since been removed: use only one of its names");
  }
  LookAtUsersFile(SourceOf(file).copy, S_IFREG);
  return {FileKind::kStored, SourceOf(file).copy};
}

PrivateVector<char> CopiesOfUsersFiles() {
  PrivateVector<char> records;
  if (!sources.made()) return records;
  for (const Source& source : *sources) {
    if (source.copiers_depth != task.depth) continue;
    Append(records, std::span(&source.identity, 1));
    AppendText(records, source.copy);
  }
  return records;
}

void AdoptCopiesOfUsersFiles(std::span<const char> records) {
  while (!records.empty()) {
    const std::uint64_t identity = Consume<std::uint64_t>(records, 1).front();
    const std::string_view path = ConsumeText(records);
    AdoptUsersPath(path);
    NoteCopy(identity, path);
  }
}

std::uint64_t ReadUsersFile(const File& file, std::uint64_t offset, std::span<char> bytes) {
  if (const File copy = FollowHardLink(file); !IsUsersFile(copy))
    return ReadFile(StoredNameOf(copy.path), offset, bytes);
  return ReadSource(SourceOf(file).identity, SourceOf(file).origin, offset, bytes);
}

std::uint64_t ReadUsersFileAt(const PrivateString& path, std::uint64_t offset, std::span<char> bytes) {
  LookAtUsersFile(path, S_IFREG);
  const folder::Entry entry = UsersEntryAt(path);
  return S_ISREG(entry.mode) ? ReadSource(entry.identity, OriginOf(path), offset, bytes) : 0;
}

void ListUsersFolder(const PrivateString& path, FolderEntries& entries) {
  if (IsUsersPath(path)) AddSeenFree(path);  // All but the names that it has.
  if (IsUsersPath(path))
    std::erase_if(entries, [](const auto& one) { return one.first.ends_with(folder::kUnstoredSuffix); });
  ListMovedFiles(path, entries);
  LookAtUsersFile(path, S_IFDIR);
  if (!S_ISDIR(UsersEntryAt(path).mode) || OriginOf(path).empty()) return;
  const PrivateVector<char> answer = TakeAnswer(Ask(Joined(folder::kList, StoredNameOf(OriginOf(path)))));
  for (std::string_view rest(answer); !rest.empty();) {
    const std::string_view entry = TakePart(rest, '\0');
    const Known* file = KnownAt(Joined(path, "/", entry.substr(1)));
    if (file == nullptr || !file->origin) entries.emplace(entry.substr(1), KindOfEntry(entry.front()));
  }
  if (path == "/out") entries.erase(PrivateString(folder::kLinked));
}

long NoteSeenFree(const File& missing) {
  if (IsUsersPath(missing.path) && !are_looks_blind) AddSeenFree(missing.path);
  return -missing.error;
}

void AdoptSeenFree(const PrivateString& path) { AddSeenFree(path); }

BlindLooks::BlindLooks(bool are_blind) : were_blind_(std::exchange(are_looks_blind, are_blind)) {}
BlindLooks::~BlindLooks() { are_looks_blind = were_blind_; }

void TellOfOutput(const File& file, HowWritten how, std::optional<mode_t> asked_mode) {
  if (!IsUsersPath(file.path)) return;
  if (how == HowWritten::kExclusive) AddSeenFree(file.path);
  how = Meant(how, file.path);
  using enum Change::Name;
  const PrivateString origin = OriginOf(file.path);
  Known& output = (*known)[file.path];
  output.write = Change{.kind = Change::Kind::kWrite,
                        .how = how,
                        .name = origin == file.path ? kUntouched
                                : origin.empty()    ? kFreed
                                                    : kTakenByRename,
                        .mode = static_cast<std::uint16_t>(file.Mode()),
                        .kept_bytes = file.Size(),
                        .stamp = output.entry.stamp,
                        .asked_mode = asked_mode.value_or(file.Mode()) & ALLPERMS};
  output.writer_depth = task.depth;
  NoteCopy(output, file.path);
  NoteNameWritten(file.path);
  Tell(*output.write, file.path);
}

void TellOfWrite(std::string_view path, HowWritten how) {
  if (!IsUsersPath(path)) return;
  Known* output = KnownAt(path);
  if (output == nullptr) output = &(*known)[PrivateString(path)];
  // Only the first such change can find any.
  if ((output->write ? output->write->how : output->amended) == HowWritten::kAppend) {
    EndUnstored(StoredNameOf(path), /*are_kept=*/how == HowWritten::kUpdate);
  }
  if (!output->write && output->amended < how) {
    output->amended = how;
    Tell({.kind = Change::Kind::kAmend, .how = how}, path);
  }
  how = Meant(how, path);
  if (!output->write || output->write->how >= how || output->writer_depth != task.depth) return;
  output->write->how = how;
  Tell(*output->write, path);
}

void TellOfLostAppends(const File& file) {
  const Known* output = KnownAt(file.path);
  if (output != nullptr && output->write && file.Size() != output->write->kept_bytes) {
    TellOfWrite(file.path, HowWritten::kUpdate);
  }
}

void TellOfFolder(const File& folder, std::optional<mode_t> asked_mode) {
  NoteSeenFree(folder);
  Tell({.kind = Change::Kind::kMakeFolder,
        .mode = static_cast<std::uint16_t>(folder.Mode()),
        .asked_mode = asked_mode.value_or(folder.Mode()) & ALLPERMS},
       folder.path);
}

void TellOfLink(const PrivateString& path) {
  if (task.is_root() && IsUsersPath(path)) return Tell({.kind = Change::Kind::kMakeLink}, path, LinkAt(path));
  if (path.starts_with("/out/") && !IsUsersPath(path))
    Warn(path + " is a symbolic link, so it is not among the outputs");
}

void TellOfMode(const File& file, mode_t mode) {
  const std::uint64_t identity = UsersEntryAt(file.path).identity;
  if (identity != 0) (*new_mode_by_identity)[identity] = mode;
  Tell({.kind = Change::Kind::kSetMode, .mode = static_cast<std::uint16_t>(mode), .asked_mode = mode}, file.path);
}

bool CanHostRename(std::string_view from, std::string_view to) {
  return task.is_root() && IsUsersPath(from) && IsUsersPath(to);
}

void TellOfMove(const PrivateString& from, const PrivateString& to, ChangeKind removal) {
  if (!IsUsersPath(from)) return;
  const bool is_renamed = CanHostRename(from, to);
  if (is_renamed) {
    const HowWritten how = Meant(HowWritten::kEmptyFirst, to);
    Tell({.kind = Change::Kind::kRename, .how = how, .stamp = UsersEntryAt(from).stamp}, from, StoredNameOf(to));
  } else if (task.is_root()) {
    Tell({.kind = removal, .stamp = UsersEntryAt(from).stamp}, from);
  }
  PrivateString origin = is_renamed ? OriginOf(from) : "";
  for (const auto& [rest, file] : TakeKnown(to)) NoteNameLost(file, to + rest);
  for (auto& [rest, file] : TakeKnown(from)) {
    NoteNameLost(file, from + rest);
    if (is_renamed) NoteNameTaken(file, to + rest);
    NoteCopy(file, to + rest);
    known->emplace(to + rest, std::move(file));
  }
  if (IsUsersPath(to)) (*known)[to].origin = std::move(origin);
  (*known)[from].origin = "";
}

void TellOfDispute(std::string_view path) {
  AdoptUsersPath(path);
  Tell({.kind = Change::Kind::kDispute}, path);
}

void TellIfOutOfReach(std::string_view question, const File& file, std::string_view given) {
  if (file.path.empty() || !IsStartedDirectly() || IsUsersPath(file.path)) return;
  if (misses->size() == kMostRememberedMisses) misses->clear();
  const auto [miss, is_new] = misses->insert(Joined(question, HostPathOf(file.path), kNul, given));
  if (is_new) Ask(std::string_view(*miss).substr(0, PATH_MAX), 0);
}

}  // namespace tine::guest
