#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/unstored_bytes.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <climits>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/missed_files.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

constexpr int kMostLinks = 40;
// The libraries look for the host's files there by themselves, and do without.
constexpr std::string_view kLibrariesPaths[] = {"/etc/group",
                                                "/etc/host",
                                                "/etc/ld.so.",
                                                "/etc/localtime",
                                                "/etc/nsswitch.conf",
                                                "/etc/passwd",
                                                "/etc/resolv.conf",
                                                "/etc/timezone",
                                                "/lib/x86_64-linux-gnu/",
                                                "/proc/",
                                                "/sys/",
                                                "/usr/lib/locale/",
                                                "/usr/lib/x86_64-linux-gnu/",
                                                "/usr/share/locale/",
                                                "/usr/share/zoneinfo/"};

constinit std::optional<mode_t> creation_mask;

mode_t& CreationMask() {
  if (!creation_mask) creation_mask = UsersUmask().value_or(S_IWGRP | S_IWOTH);
  return *creation_mask;
}

// /dev/stdout, /dev/fd/1 and their like are that descriptor, wherever it now leads.
const OpenFile* DescriptorNamed(std::string_view path) {
  if (path == "/dev/stdin") return FileOf(STDIN_FILENO);
  if (path == "/dev/stdout") return FileOf(STDOUT_FILENO);
  if (path == "/dev/stderr") return FileOf(STDERR_FILENO);
  const std::string_view folder = path.substr(0, path.rfind('/'));
  if (folder != "/dev/fd" && folder != "/proc/self/fd") return nullptr;
  int descriptor = -1;
  return std::from_chars(path.begin() + folder.size() + 1, path.end(), descriptor).ptr == path.end()
             ? FileOf(descriptor)
             : nullptr;
}

// A folder on the way need not exist, since a file can be made in one that does not. A part may pass NAME_MAX, since
// such an output is delivered under a shorter name.
File Walk(PrivateString at, PrivateString rest, bool follows_last) {
  bool must_be_folder = false;
  std::optional<File> found;  // What is at `at`, if the user's host has just been asked.
  LookAtUsersFile("/out", S_IFDIR);
  for (int links = 0; !rest.empty();) {
    if (rest.starts_with('/')) at = "/";
    const std::size_t begin = std::min(rest.find_first_not_of('/'), rest.size());
    const std::size_t end = std::min(rest.find('/', begin), rest.size());
    const PrivateString part = rest.substr(begin, end - begin);
    must_be_folder = end < rest.size() || part == "." || part == "..";
    rest.erase(0, std::min(rest.find_first_not_of('/', end), rest.size()));
    if (!IsPermitted(at, X_OK)) return Missing(FindFile(at).is_regular() ? ENOTDIR : EACCES);
    if (part == ".." && FindFile(at).is_regular()) return Missing(ENOTDIR);
    if (part.size() > NAME_MAX && IsUsersPath(at)) return Missing(ENAMETOOLONG);
    const PrivateString next = Step(at, part);
    const bool follows = follows_last || must_be_folder;
    found.reset();
    if (follows && next != "/out" && IsUsersPath(next) && !S_ISDIR(UsersEntryAt(next).mode)) found = FindFile(next);
    if (found && found->path.empty()) return *found;
    const std::string_view target = (found ? found->kind == FileKind::kLink : follows) ? LinkAt(next) : "";
    if (target.empty()) {
      at = next;
      continue;
    }
    if (++links > kMostLinks) return Missing(ELOOP);
    rest.insert(0, must_be_folder ? "/" : "").insert(0, target);
    if (UsersLinkAt(next).starts_with('/')) {
      at = TopOfHost();
      rest.insert(0, ".");
    }
  }
  const OpenFile* open = follows_last ? DescriptorNamed(at) : nullptr;
  File file = open != nullptr ? open->file() : found ? *std::move(found) : FindFile(at);
  if (must_be_folder && file.exists() && file.kind != FileKind::kFolder) return Missing(ENOTDIR);
  return file;
}

File Resolve(int folder, const char* path, int flags) {
  const bool is_empty = path == nullptr || *path == '\0';
  if (is_empty && (flags & AT_EMPTY_PATH) == 0) return Missing(path == nullptr ? EFAULT : ENOENT);
  const PrivateString text = is_empty ? "" : path;
  if (text.size() >= PATH_MAX) return Missing(ENAMETOOLONG);
  const bool follows_last = (flags & AT_SYMLINK_NOFOLLOW) == 0;
  if (folder == AT_FDCWD || text.starts_with('/')) return Walk(WorkingFolder(), text, follows_last);
  const OpenFile* open = FileOf(folder);
  if (open == nullptr) return Missing(EBADF);
  if (is_empty) return open->file();
  return open->file().kind == FileKind::kFolder ? Walk(open->file().path, text, follows_last) : Missing(ENOTDIR);
}

}  // namespace

File Find(int folder, const char* path, int flags) {
  File file = Resolve(folder, path, flags);
  if (!file.exists()) NoteMissing(file, path);
  return FollowHardLink(std::move(file));
}

File FindName(int folder, const char* path) {
  if (path == nullptr) return Missing(EFAULT);
  PrivateString name = path;
  while (name.size() > 1 && name.ends_with('/')) name.pop_back();
  return Resolve(folder, name.c_str(), AT_SYMLINK_NOFOLLOW);
}

long NoteMissing(const File& file, const char* path) {
  const auto is_libraries = [&](std::string_view start) { return file.path.starts_with(start); };
  if (path != nullptr &&
      (file.path.starts_with("/proc/self/fd/") || std::ranges::none_of(kLibrariesPaths, is_libraries))) {
    TellIfOutOfReach(abi::user_folder::kNotFound, file, path);
  }
  return -file.error;
}

PrivateString BeginOutput(std::string_view name) {
  File file{.path = PrivateString("/out/").append(name)};
  if (IsStartedDirectly()) {
    file = Find(AT_FDCWD, file.path.c_str());
    if (file.exists() ? !file.is_regular() || !IsPermitted(file.path, W_OK) : CheckNameCanChange(file) != 0) {
      FailTask(PrivateString("cannot write the output ").append(name) + " in the current folder");
    }
    CopyIfInput(file, 0);
  }
  CopyIfLeft(file.path, 0);
  ResizeFile(StoredNameOf(file.path), 0);
  DateNow(file.path);
  if (!file.exists() && IsUsersPath(file.path)) {
    file.kind = FileKind::kStored;
    SetModeOfNew(file, DEFFILEMODE);
    TellOfOutput(file, HowWritten::kEmptyFirst, DEFFILEMODE);
  }
  TellOfWrite(file.path, HowWritten::kEmptyFirst);
  return PrivateString(StoredNameOf(file.path));
}

void WarnOfUnopened(std::string_view path, int error) {
  Warn(PrivateString("cannot open ").append(path) + ": " + strerrordesc_np(error), abi::Warn::Kind::kFile);
}

long CheckNameCanChange(const File& file) {
  if (file.path.empty()) return -file.error;
  const bool is_stored = !StoredNameOf(file.path).empty();
  // If the user's folder is under /tmp, then what the program takes for its neighbours are scratch files.
  if (!is_stored || IsFolderOnTheWay(file.path.substr(0, file.path.find('/', sizeof "/tmp")))) {
    TellIfOutOfReach(abi::user_folder::kNotMade, file, {});
  }
  if (!is_stored) return -EROFS;
  return IsPermitted(AbsolutePath(file.path, ".."), W_OK) ? 0 : -EACCES;
}

void CopyIfInput(File& file, std::uint64_t size_bytes, bool only_appends) {
  const std::string_view name = StoredNameOf(file.path);
  if (file.kind != FileKind::kInput || name.empty()) return;
  CheckIsOrdinary(file);
  const std::uint64_t kept_bytes = std::min(size_bytes, file.input.size());
  const bool is_left = only_appends && IsUsersFile(file) && kept_bytes != 0;
  std::span bytes(reinterpret_cast<const char*>(file.input.begin), is_left ? 0 : kept_bytes);
  PrivateVector<char> fetched(IsUsersFile(file) ? bytes.size() : 0);
  if (!fetched.empty()) bytes = std::span(fetched).first(ReadUsersFile(file, 0, fetched));
  SpendOnBytes(bytes.size());
  if (kept_bytes > 0) NoteKept(name);
  KeepDate(file.path);
  ResizeFile(name, 0);
  is_left ? LeaveUnstored(name, kept_bytes) : WriteFile(name, 0, bytes);
  const File input = std::exchange(file, {FileKind::kStored, file.path});
  RedirectDescriptors(input, file);
  TellOfOutput(file, size_bytes == 0 ? HowWritten::kEmptyFirst : HowWritten::kAppend);
}

void MoveName(const File& from, const PrivateString& to) {
  if (from.kind == FileKind::kStored) {
    const std::string_view name = StoredNameOf(from.path);
    CanHostRename(from.path, to) ? MoveUnstored(name, StoredNameOf(to)) : EndUnstored(name, /*are_kept=*/true);
    RenameFile(name, StoredNameOf(to));
  }
  if (from.kind == FileKind::kFolder && !IsUnlinked(to)) MakeFolder(to);
  if (from.kind == FileKind::kLink && !IsUnlinked(to)) MakeLink(to, PrivateString(LinkAt(from.path)));
  if (from.kind == FileKind::kInput && !IsUnlinked(to)) MakeFolder(AbsolutePath(to, ".."));
  RemoveName(from.path);
  MoveAttributes(from.path, to);
  NoteNameChange(from.path, NameChange::kRemoved);
  NoteNameChange(to, NameChange::kMade);
  if (HasTimesAt(to)) NoteNameChange(to, NameChange::kTimes);
  RedirectDescriptors(from, {from.kind, to, from.input});
  if (WorkingFolder() == from.path && !IsUnlinked(to)) ChangeWorkingFolder(to);
}

void Unlink(const File& file, std::optional<ChangeKind> told_as) {
  const PrivateString unlinked = NewUnlinkedPath();
  TellOfLostAppends(file);
  MoveName(file, unlinked);
  if (told_as) TellOfMove(file.path, unlinked, *told_as);
  RemoveUnlessOpen(unlinked);
}

void SetModeOfNew(const File& file, mode_t mode) {
  NoteNameChange(file.path, NameChange::kMade);
  mode &= ALLPERMS & ~CreationMask();
  if (mode != file.Mode()) ChangeAttributesAt(file.path).mode = mode;
}

mode_t ExchangeUmask(mode_t mask) { return std::exchange(CreationMask(), mask & ACCESSPERMS); }

}  // namespace tine::guest
