#include "toolchain/guest/linux/file_tree.h"

#include <array>
#include <utility>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

constexpr std::string_view kInPrefix = "/in/";
constexpr std::string_view kOutPrefix = "/out/";
constexpr std::string_view kTmpPrefix = "/tmp/";
constexpr std::string_view kUnlinkedPrefix = "//unlinked/";

constexpr auto kFixedFiles = std::to_array<std::pair<std::string_view, FileKind>>({
    {"/", FileKind::kFolder},
    {"/dev", FileKind::kFolder},
    {"/in", FileKind::kFolder},
    {"/out", FileKind::kFolder},
    {"/tmp", FileKind::kFolder},
    {"/dev/null", FileKind::kNull},
    {"/dev/zero", FileKind::kZero},
    {"/dev/random", FileKind::kRandom},
    {"/dev/urandom", FileKind::kRandom},
    {"/dev/stdin", FileKind::kStdin},
    {"/dev/stdout", FileKind::kText},
    {"/dev/stderr", FileKind::kText},
});

constinit Lazy<PrivateSet<PrivateString>> made_folders;
constinit Lazy<PrivateMap<PrivateString, ino_t>> moved_inodes;  // Any other is a hash of its path.
constinit std::uint64_t unlinked_files = 0;

// Removes and returns what comes before the first `separator`, or all of `text`.
std::string_view TakePart(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

std::uint64_t StoredSize(std::string_view name) { return CallNode(Call::kFileSize, abi::FileAccess{ArrayOf(name)}); }

}  // namespace

std::uint64_t File::Size() const {
  if (kind != FileKind::kStored) return input.size();
  const std::uint64_t size_bytes = StoredSize(StoredNameOf(path));
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

struct stat File::Status() const {
  struct stat status = {.st_dev = 1, .st_nlink = IsUnlinked(path) ? 0U : 1U, .st_uid = kUserId, .st_gid = kUserId};
  status.st_ino = InodeOf(path);
  status.st_mode = kind == FileKind::kFolder   ? S_IFDIR | 0755
                   : kind == FileKind::kInput  ? S_IFREG | 0444
                   : kind == FileKind::kStored ? S_IFREG | 0644
                   : kind >= FileKind::kStdin  ? S_IFIFO | 0600
                                               : S_IFCHR | 0666;
  status.st_size = static_cast<off_t>(Size());
  status.st_blksize = abi::kBlockBytes;
  status.st_blocks = (status.st_size + 511) / 512;
  return status;
}

PrivateString AbsolutePath(std::string_view folder, std::string_view path) {
  PrivateString absolute(path.starts_with('/') || folder == "/" ? "" : folder);
  while (!path.empty()) {
    const std::string_view part = TakePart(path, '/');
    if (part == "..") {
      if (!absolute.empty()) absolute.erase(absolute.rfind('/'));
    } else if (!part.empty() && part != ".") {
      absolute.append("/").append(part);
    }
  }
  return absolute.empty() ? "/" : absolute;
}

File FindFile(const PrivateString& path) {
  for (const auto& [fixed_path, kind] : kFixedFiles) {
    if (path == fixed_path)
      return {kind, path, {}, path == "/dev/stderr" ? abi::Stream::kStderr : abi::Stream::kStdout};
  }
  if (path.starts_with(kInPrefix)) {
    const std::optional<abi::Range> bytes = FindInput(std::string_view(path).substr(kInPrefix.size()));
    if (bytes) return {FileKind::kInput, path, *bytes};
  } else if (const std::string_view name = StoredNameOf(path); !name.empty()) {
    if (made_folders->contains(path)) return {FileKind::kFolder, path};
    if (StoredSize(name) != abi::kNoFile) return {FileKind::kStored, path};
  }
  return {FileKind::kMissing, path};
}

File FindFileOrFolder(const PrivateString& path) {
  File file = FindFile(path);
  if (file.kind == FileKind::kMissing && !ListFolder(path).empty()) file.kind = FileKind::kFolder;
  return file;
}

FolderEntries ListFolder(const PrivateString& path) {
  const PrivateString prefix = path == "/" ? path : path + "/";
  FolderEntries entries;
  const auto consider = [&](std::string_view candidate, bool is_folder) {
    if (candidate.size() <= prefix.size() || !candidate.starts_with(prefix)) return;
    candidate.remove_prefix(prefix.size());
    const std::string_view name = TakePart(candidate, '/');
    entries.emplace(name, is_folder || !candidate.empty());
  };
  for (const auto& [fixed_path, kind] : kFixedFiles) consider(fixed_path, kind == FileKind::kFolder);
  for (const PrivateString& folder : *made_folders) consider(folder, true);
  const auto consider_all = [&](abi::Folder folder, std::string_view top) {
    const PrivateVector<char> answer = TakeAnswer(CallNode(Call::kListFiles, folder));
    for (std::string_view names(answer.data(), answer.size()); !names.empty();) {
      const std::string_view name = TakePart(names, '\0');
      consider(PrivateString(name.starts_with('/') ? "" : top).append(name), false);
    }
  };
  if (prefix.starts_with(kInPrefix)) consider_all(abi::Folder::kIn, kInPrefix);
  if (prefix.starts_with(kOutPrefix) || prefix.starts_with(kTmpPrefix)) consider_all(abi::Folder::kStored, kOutPrefix);
  return entries;
}

void MakeFolder(const PrivateString& path) { made_folders->insert(path); }
void RemoveFolder(const PrivateString& path) { made_folders->erase(path); }

ino_t InodeOf(const PrivateString& path) {
  if (moved_inodes.made() && moved_inodes->contains(path)) return moved_inodes->at(path);
  return std::hash<std::string_view>()(path);
}

void MoveInode(const PrivateString& from, const PrivateString& to) {
  const ino_t inode = InodeOf(from);
  (*moved_inodes)[to] = inode;
  if (IsUnlinked(from)) {
    moved_inodes->erase(from);
  } else {
    (*moved_inodes)[from] = Scramble(inode + unlinked_files);
  }
}

std::string_view StoredNameOf(std::string_view path) {
  if (path.starts_with(kOutPrefix)) return path.substr(kOutPrefix.size());
  if (IsUnlinked(path)) return path.substr(1);
  return path.starts_with(kTmpPrefix) ? path : "";
}

PrivateString NewUnlinkedPath() { return PrivateString(kUnlinkedPrefix) + NumberText(++unlinked_files); }
bool IsUnlinked(std::string_view path) { return path.starts_with(kUnlinkedPrefix); }

bool IsFileName(std::string_view name) {
  return !name.empty() && !name.contains('\0') && std::string_view(AbsolutePath("/", name)).substr(1) == name;
}

std::optional<abi::Range> FindInput(std::string_view name) {
  abi::FindInput find = {.name = ArrayOf(name)};
  if (CallNode(Call::kFindInput, find) == 0) return std::nullopt;
  return find.bytes;
}

void ResizeFile(std::string_view name, std::uint64_t size_bytes) {
  if (HasMappings()) CheckNotShared(name, {size_bytes, StoredSize(name)});
  CallNode(Call::kResizeFile, abi::FileAccess{ArrayOf(name), size_bytes});
}

void WriteFile(std::string_view name, std::uint64_t offset, std::span<const char> bytes) {
  CheckNotShared(name, {offset, offset + bytes.size()});
  if (!bytes.empty()) CallNode(Call::kWriteFile, abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
}

std::uint64_t ReadFile(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  const std::uint64_t size_bytes = CallNode(Call::kReadFile, abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
  OverlaySharedMappings(name, offset, bytes.first(size_bytes));
  return size_bytes;
}

bool RemoveFile(std::string_view name) {
  if (moved_inodes.made()) moved_inodes->erase(PrivateString("/").append(name));  // If it was unlinked.
  return CallNode(Call::kRemoveFile, abi::FileAccess{ArrayOf(name)}) == 1;
}

bool RenameFile(std::string_view from, std::string_view to) {
  return CallNode(Call::kRenameFile, abi::FileAccess{ArrayOf(from), 0, ArrayOf(to)}) == 1;
}

}  // namespace tine::guest
