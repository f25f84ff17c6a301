#include "toolchain/guest/linux/file_tree.h"

#include <array>
#include <utility>

#include "toolchain/guest/boot_inputs.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/named_pipes.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/terminals.h"
#include "toolchain/guest/linux/unstored_bytes.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/reseeding.h"

namespace tine::guest {
namespace {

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

// The target of each link. A folder has none, and the folder above each of these is here too.
constinit Lazy<PrivateMap<PrivateString, PrivateString>> made_names;
constinit std::uint64_t unlinked_files = 0;

abi::LookUp::Found LookUp(abi::Folder folder, std::string_view name) {
  if (folder == abi::Folder::kIn) NoteInputUse(name, InputUse::kLookUp);
  if (folder == abi::Folder::kStored && IsKnownToBeStored(name)) return abi::LookUp::kFile;
  return static_cast<abi::LookUp::Found>(CallNode(Call::kLookUp, abi::LookUp{folder, ArrayOf(name)}));
}

void AddEntries(const PrivateVector<char>& answer, FolderEntries& entries) {
  for (std::string_view names(answer.data(), answer.size()); !names.empty();) {
    std::string_view entry = TakePart(names, '\0');
    const FileKind kind = entry.ends_with('/') ? FileKind::kFolder : FileKind::kStored;
    entries.emplace(TakePart(entry, '/'), kind);
  }
}

void AddEntries(abi::Folder folder, std::string_view name, FolderEntries& entries) {
  AddEntries(TakeAnswer(CallNode(Call::kListFolder, abi::LookUp{folder, ArrayOf(name)})), entries);
}

// Calls `visit` with each entry of a sorted table whose path starts with `prefix`, and the rest of that path.
void ForEachBelow(const auto& table, const PrivateString& prefix, auto visit) {
  for (auto entry = table.lower_bound(prefix); entry != table.end() && entry->first.starts_with(prefix); ++entry) {
    visit(std::string_view(entry->first).substr(prefix.size()), entry->second);
  }
}

File FindInputAt(const PrivateString& path) {
  const std::optional<PrivateString> name = InputNameAt(path);
  const abi::LookUp::Found found = name ? LookUp(abi::Folder::kIn, *name) : abi::LookUp::kNothing;
  if (found == abi::LookUp::kFile) return {FileKind::kInput, path, FindInput(*name).value_or(abi::Range{})};
  if (found == abi::LookUp::kFolder || (name && name->empty())) return {FileKind::kFolder, path};
  // That input may be hidden, or covered by a folder.
  if (found == abi::LookUp::kBelowFile) {
    const File above = FindFile(AbsolutePath(path, ".."));
    if (above.is_regular() || above.path.empty()) return Missing(ENOTDIR);
  }
  return {.path = path};
}

}  // namespace

bool File::is_read_only() const {
  if (kind != FileKind::kFolder) return path.starts_with("/in/");
  return path != "/out" && path != "/tmp" && StoredNameOf(path).empty();
}

PrivateString File::Name() const { return IsUnlinked(path) ? "a file that has no name" : path; }

std::uint64_t File::Size() const {
  if (kind != FileKind::kStored) return kind == FileKind::kLink ? LinkAt(path).size() : input.size();
  const std::uint64_t size_bytes = StoredSize(StoredNameOf(path));
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

// An input is not 0444, or a copy that keeps its permissions could not be written.
mode_t File::Mode() const {
  const mode_t usual = kind == FileKind::kFolder ? 0755
                       : kind == FileKind::kLink ? 0777
                       : is_regular()            ? 0644
                       : is_pipe()               ? 0600
                                                 : 0666;
  const mode_t users = UsersEntryAt(path).mode;
  return ModeAt(path).value_or(users == 0 || S_ISLNK(users) ? usual : users & ALLPERMS);
}

struct stat File::Status() const {
  struct stat status = {.st_dev = 1, .st_nlink = IsUnlinked(path) ? 0U : 1U, .st_uid = kUserId, .st_gid = kUserId};
  const Attributes attributes = AttributesAt(path);
  status.st_ino = attributes.inode;
  status.st_atim = attributes.accessed;
  status.st_mtim = status.st_ctim = attributes.modified;
  status.st_mode = Mode() | (kind == FileKind::kFolder ? S_IFDIR
                             : kind == FileKind::kLink ? S_IFLNK
                             : is_regular()            ? S_IFREG
                             : is_pipe()               ? S_IFIFO
                                                       : S_IFCHR);
  if (IsNamedPipe(*this)) status.st_mode = Mode();
  if (IsTerminal(*this)) {
    status.st_mode = Mode() | S_IFCHR;
    status.st_rdev = DeviceOf(*this);
  }
  if (const abi::user_folder::Entry users = UsersEntryAt(path); users.mode != 0) {
    status.st_ino = users.identity;
    if (kind == FileKind::kInput) status.st_mode = Mode() | (users.mode & S_IFMT);
  }
  status.st_size = static_cast<off_t>(Size());
  status.st_blksize = abi::kBlockBytes;
  status.st_blocks = (status.st_size + 511) / 512;
  return status;
}

std::string_view TakePart(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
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
  if (std::optional<File> terminal = FindTerminal(path)) return *std::move(terminal);
  if (const std::string_view name = StoredNameOf(path); !name.empty()) {
    StoreAdoptedFile(name);
    // A join may have brought a file where this task had a folder or a link.
    const abi::LookUp::Found found = LookUp(abi::Folder::kStored, name);
    if (found == abi::LookUp::kBelowFile) return Missing(ENOTDIR);
    if (found != abi::LookUp::kNothing) LookAtUsersFile(path, found == abi::LookUp::kFile ? S_IFREG : S_IFDIR);
    if (found != abi::LookUp::kNothing)
      return {found == abi::LookUp::kFile ? FileKind::kStored : FileKind::kFolder, path};
  }
  return FindUnstored(path);
}

File FindUnstored(const PrivateString& path) {
  if (made_names->contains(path)) return {LinkAt(path).empty() ? FileKind::kFolder : FileKind::kLink, path};
  File input = FindInputAt(path);
  return input.exists() || input.path.empty() ? input : FindUsersFile(path);
}

FolderEntries ListFolder(const PrivateString& path) {
  const PrivateString prefix = path == "/" ? path : path + "/";
  FolderEntries entries;
  const auto add = [&](std::string_view name, FileKind kind) {
    if (!name.empty() && !name.contains('/')) entries.emplace(name, kind);
  };
  for (const auto& [fixed_path, kind] : kFixedFiles) {
    if (fixed_path.starts_with(prefix)) add(fixed_path.substr(prefix.size()), kind);
  }
  if (path == "/out" || path == "/tmp" || !StoredNameOf(path).empty()) {
    StoreAdoptedFilesIn(prefix);
    AddEntries(abi::Folder::kStored, path == "/tmp" ? "/tmp" : StoredNameOf(path), entries);
  }
  ForEachBelow(*made_names, prefix, [&](std::string_view name, const PrivateString& target) {
    add(name, target.empty() ? FileKind::kFolder : FileKind::kLink);
  });
  if (const std::optional<PrivateString> inputs = InputNameAt(path)) {
    FolderEntries shown;
    NoteInputUse(*inputs, InputUse::kList);
    AddEntries(abi::Folder::kIn, *inputs, shown);
    for (const auto& [name, kind] : shown) {
      if (InputNameAt(prefix + name)) add(name, kind);
    }
  }
  ListUsersFolder(path, entries);
  return entries;
}

void MakeFolder(const PrivateString& path) {
  if (!StoredNameOf(path).empty() && made_names->emplace(path, "").second) MakeFolder(AbsolutePath(path, ".."));
}

const PrivateMap<PrivateString, PrivateString>& MadeNames() { return *made_names; }

void MakeLink(const PrivateString& path, const PrivateString& target) {
  MakeFolder(path);
  made_names->at(path) = target;
}

std::string_view LinkAt(const PrivateString& path) {
  if (!made_names.made()) return UsersLinkAt(path);
  const auto found = made_names->find(path);
  return found == made_names->end() ? UsersLinkAt(path) : found->second;
}

void RemoveName(const PrivateString& path) {
  made_names->erase(path);
  if (FindInputAt(path).exists()) HideInput(path);
  MakeFolder(AbsolutePath(path, ".."));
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

bool IsStored(std::string_view name) { return LookUp(abi::Folder::kStored, name) != abi::LookUp::kNothing; }

std::optional<abi::Range> FindInput(std::string_view name) {
  NoteInputUse(name, InputUse::kLookUp);
  NoteRead(name);
  abi::FindInput find = {.name = ArrayOf(name)};
  if (CallNode(Call::kFindInput, find) == 0) return std::nullopt;
  return find.bytes;
}

void ResizeFile(std::string_view name, std::uint64_t size_bytes) {
  if (HasMappings()) CheckNotShared(name, {size_bytes, StoredSize(name)});
  ChangeStoredFile(RecordKind::kResize, name, size_bytes);
}

void WriteFile(std::string_view name, std::uint64_t offset, std::span<const char> bytes) {
  CheckNotShared(name, {offset, offset + bytes.size()});
  if (!bytes.empty()) ChangeStoredFile(RecordKind::kWrite, name, offset, bytes);
}

void WriteOrAppend(std::string_view name, std::uint64_t offset, std::span<const char> bytes) {
  CheckNotShared(name, {offset, offset + bytes.size()});
  ChangeStoredFile(RecordKind::kWriteOrAppend, name, offset, bytes);
}

std::uint64_t ReadFile(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  const std::uint64_t size_bytes = CallNode(Call::kReadFile, abi::FileAccess{ArrayOf(name), offset, ArrayOf(bytes)});
  OverlayUnstored(name, offset, bytes.first(size_bytes));
  OverlaySharedMappings(name, offset, bytes.first(size_bytes));
  return size_bytes;
}

bool RemoveFile(std::string_view name) {
  ForgetAttributes(PrivateString("/").append(name));  // If it was unlinked.
  ForgetStoredFile(name);
  NoteScratchRemoved(name);
  return CallNode(Call::kRemoveFile, abi::FileAccess{ArrayOf(name)}) == 1;
}

bool RenameFile(std::string_view from, std::string_view to) {
  ForgetStoredFile(from);
  ForgetStoredFile(to);
  NoteScratchRenamed(from, to);
  return CallNode(Call::kRenameFile, abi::FileAccess{ArrayOf(from), 0, ArrayOf(to)}) == 1;
}

// Renaming a file to its own name changes nothing, and says whether that is allowed.
bool IsAnotherTasks(const File& file) {
  return file.kind == FileKind::kStored && !RenameFile(StoredNameOf(file.path), StoredNameOf(file.path));
}

}  // namespace tine::guest
