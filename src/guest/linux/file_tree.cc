#include "guest/linux/file_tree.h"

#include <array>
#include <utility>

#include "guest/gate.h"
#include "guest/linux/identity.h"

namespace tine::guest {
namespace {

constexpr std::string_view kInPrefix = "/in/";
constexpr std::string_view kOutPrefix = "/out/";

constexpr auto kFixedFiles = std::to_array<std::pair<std::string_view, FileKind>>({
    {"/", FileKind::kFolder},
    {"/dev", FileKind::kFolder},
    {"/in", FileKind::kFolder},
    {"/out", FileKind::kFolder},
    {"/dev/null", FileKind::kNull},
    {"/dev/zero", FileKind::kZero},
    {"/dev/random", FileKind::kRandom},
    {"/dev/urandom", FileKind::kRandom},
    {"/dev/stdin", FileKind::kStdin},
    {"/dev/stdout", FileKind::kStdout},
    {"/dev/stderr", FileKind::kStderr},
});

constinit Lazy<PrivateSet<PrivateString>> made_folders;

// Removes and returns what comes before the first `separator`, or all of `text`.
std::string_view TakePart(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

std::uint64_t OutputSize(std::string_view name) { return CallNode(Call::kFileSize, abi::FileAccess{ArrayOf(name)}); }

}  // namespace

std::uint64_t File::Size() const {
  if (kind != FileKind::kOutput) return input.size();
  const std::uint64_t size_bytes = OutputSize(OutputNameOf(path));
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

struct stat File::Status() const {
  struct stat status = {.st_dev = 1, .st_nlink = 1, .st_uid = kUserId, .st_gid = kUserId};
  status.st_ino = std::hash<std::string_view>()(path);
  status.st_mode = kind == FileKind::kFolder   ? S_IFDIR | 0755
                   : kind == FileKind::kInput  ? S_IFREG | 0444
                   : kind == FileKind::kOutput ? S_IFREG | 0644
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
    if (path == fixed_path) return {kind, path};
  }
  if (path.starts_with(kInPrefix)) {
    const std::optional<abi::Range> bytes = FindInput(std::string_view(path).substr(kInPrefix.size()));
    if (bytes) return {FileKind::kInput, path, *bytes};
  } else if (const std::string_view name = OutputNameOf(path); !name.empty()) {
    if (made_folders->contains(path)) return {FileKind::kFolder, path};
    if (OutputSize(name) != abi::kNoFile) return {FileKind::kOutput, path};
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
  for (auto [top, folder] : {std::pair(kInPrefix, abi::Folder::kIn), std::pair(kOutPrefix, abi::Folder::kOut)}) {
    if (!prefix.starts_with(top)) continue;
    const PrivateVector<char> answer = TakeAnswer(CallNode(Call::kListFiles, folder));
    for (std::string_view names(answer.data(), answer.size()); !names.empty();) {
      consider(PrivateString(top).append(TakePart(names, '\0')), false);
    }
  }
  return entries;
}

void MakeFolder(const PrivateString& path) { made_folders->insert(path); }
void RemoveFolder(const PrivateString& path) { made_folders->erase(path); }

std::string_view OutputNameOf(std::string_view path) {
  return path.starts_with(kOutPrefix) ? path.substr(kOutPrefix.size()) : "";
}

bool IsFileName(std::string_view name) {
  return !name.empty() && !name.contains('\0') && std::string_view(AbsolutePath("/", name)).substr(1) == name;
}

std::optional<abi::Range> FindInput(std::string_view name) {
  abi::FindInput find = {.name = ArrayOf(name)};
  if (CallNode(Call::kFindInput, find) == 0) return std::nullopt;
  return find.bytes;
}

void ResizeOutput(std::string_view name, std::uint64_t size_bytes) {
  CallNode(Call::kResizeFile, abi::FileAccess{ArrayOf(name), size_bytes});
}

void WriteOutput(std::string_view name, std::uint64_t offset, std::span<const char> bytes) {
  if (!bytes.empty()) CallNode(Call::kWriteFile, abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
}

std::uint64_t ReadOutput(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  return CallNode(Call::kReadFile, abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
}

bool RemoveOutput(std::string_view name) { return CallNode(Call::kRemoveFile, abi::FileAccess{ArrayOf(name)}) == 1; }

}  // namespace tine::guest
