#include "toolchain/guest/linux/paths.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <climits>
#include <cstring>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

constexpr int kMostLinks = 40;
// In a program that was started directly, `..` leads from /out to the host's folders, which are not there. Their paths
// have this in front, so that ../out and ../tmp are not the task's own.
constexpr std::string_view kHost = "/host/";

constinit mode_t creation_mask = S_IWGRP | S_IWOTH;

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

PrivateString Step(const PrivateString& at, const PrivateString& part) {
  const bool is_leaving = at == "/out" && part == ".." && !PathOfUsersFolder().empty();
  PrivateString next = AbsolutePath(is_leaving ? PrivateString(kHost).append(PathOfUsersFolder().substr(1)) : at, part);
  const std::string_view on_host = std::string_view(next).substr(next.starts_with(kHost) ? kHost.size() - 1 : 0);
  return !next.starts_with("/out/") && IsUsersFolder(on_host) ? "/out" : next;
}

bool IsAboveUsersFolder(const PrivateString& path) {
  const PrivateString folder = path + "/";
  return folder.starts_with(kHost) && PathOfUsersFolder().starts_with(folder.substr(kHost.size() - 1));
}

// A folder on the way need not exist, since a file can be made in one that does not. A part may pass NAME_MAX, since
// such an output is delivered under a shorter name.
File Walk(PrivateString at, PrivateString rest, bool follows_last) {
  bool must_be_folder = false;
  for (int links = 0; !rest.empty();) {
    if (rest.starts_with('/')) at = "/";
    const std::size_t begin = std::min(rest.find_first_not_of('/'), rest.size());
    const std::size_t end = std::min(rest.find('/', begin), rest.size());
    const PrivateString part = rest.substr(begin, end - begin);
    must_be_folder = end < rest.size() || part == "." || part == "..";
    rest.erase(0, std::min(rest.find_first_not_of('/', end), rest.size()));
    if (!IsPermitted(at, X_OK)) return Missing(EACCES);
    if (part == ".." && FindFile(at).is_regular()) return Missing(ENOTDIR);
    const PrivateString next = Step(at, part);
    const std::string_view target = follows_last || must_be_folder ? LinkAt(next) : "";
    if (target.empty()) {
      at = next;
    } else {
      if (++links > kMostLinks) return Missing(ELOOP);
      rest.insert(0, must_be_folder ? "/" : "").insert(0, target);
    }
  }
  if (IsAboveUsersFolder(at)) at = "/";
  const OpenFile* open = follows_last ? DescriptorNamed(at) : nullptr;
  File file = open != nullptr ? open->file() : FindFile(at);
  if (must_be_folder && file.exists() && file.kind != FileKind::kFolder) return Missing(ENOTDIR);
  return file;
}

}  // namespace

File Find(int folder, const char* path, int flags) {
  const bool is_empty = path == nullptr || *path == '\0';
  if (is_empty && (flags & AT_EMPTY_PATH) == 0) return Missing(path == nullptr ? EFAULT : ENOENT);
  const PrivateString text = is_empty ? "" : path;
  if (text.size() >= PATH_MAX) return Missing(ENAMETOOLONG);
  const bool follows_last = (flags & AT_SYMLINK_NOFOLLOW) == 0;
  if (folder == AT_FDCWD || text.starts_with('/')) {
    File file = Walk(WorkingFolder(), text, follows_last);
    // Many programs look before they open.
    if (file.path.starts_with(kHost)) WarnOfUnopened(text, ENOENT);
    return file;
  }
  const OpenFile* open = FileOf(folder);
  if (open == nullptr) return Missing(EBADF);
  if (is_empty) return open->file();
  return open->file().kind == FileKind::kFolder ? Walk(open->file().path, text, follows_last) : Missing(ENOTDIR);
}

void WarnOfUnopened(std::string_view path, int error) {
  Warn(PrivateString("cannot open ").append(path) + ": " + strerrordesc_np(error), abi::Warn::Kind::kFile);
}

long CheckNameCanChange(const File& file) {
  if (file.path.empty()) return -file.error;
  if (StoredNameOf(file.path).empty()) return -EROFS;
  return IsPermitted(AbsolutePath(file.path, ".."), W_OK) ? 0 : -EACCES;
}

void CopyIfInput(File& file, std::uint64_t size_bytes) {
  const std::string_view name = StoredNameOf(file.path);
  if (file.kind != FileKind::kInput || name.empty()) return;
  std::span bytes(reinterpret_cast<const char*>(file.input.begin), std::min(size_bytes, file.input.size()));
  PrivateVector<char> fetched(IsUsersFile(file) ? bytes.size() : 0);
  if (!fetched.empty()) bytes = std::span(fetched).first(ReadUsersFile(file, 0, fetched));
  SpendOnBytes(bytes.size());
  ResizeFile(name, 0);
  WriteFile(name, 0, bytes);
  file = {FileKind::kStored, file.path};
  RedirectDescriptors(file.path, file);
}

void SetModeOfNew(const File& file, mode_t mode) {
  mode &= ALLPERMS & ~creation_mask;
  if (mode != file.Mode()) ChangeAttributesAt(file.path).mode = mode;
}

mode_t ExchangeUmask(mode_t mask) { return std::exchange(creation_mask, mask & ACCESSPERMS); }

}  // namespace tine::guest
