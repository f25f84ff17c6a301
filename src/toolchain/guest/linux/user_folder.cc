#include "toolchain/guest/linux/user_folder.h"

#include <algorithm>
#include <ranges>

#include "abi/user_folder.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

namespace folder = abi::user_folder;

constexpr std::string_view kOut = "/out";
constexpr std::uint64_t kSpacing = folder::kMostFileBytes + 1;

struct HostPaths {
  PrivateVector<char> list = TakeAnswer(CallNode(Call::kUserFolder));
};
constinit Lazy<HostPaths> host_paths;
// An open file may lose its path, so its `input` says which it is.
constinit Lazy<PrivateVector<PrivateString>> paths;
constinit Lazy<PrivateMap<PrivateString, std::uint64_t>> numbers;

// Returns the size of the answer.
std::uint64_t Ask(std::string_view question, std::string_view path, std::uint64_t offset, std::uint64_t most_bytes) {
  if ((path != kOut && !path.starts_with("/out/")) || host_paths->list.empty()) return 0;
  const PrivateString name = PrivateString(question).append(path.substr(std::min(path.size(), kOut.size() + 1)));
  const std::uint64_t size_bytes = CallNode(Call::kReadLive, abi::ReadLive{ArrayOf(name), offset, most_bytes});
  return size_bytes == abi::kNoFile ? 0 : size_bytes;
}

}  // namespace

bool IsUsersFolder(std::string_view path) {
  return std::ranges::any_of(std::views::split(host_paths->list, '\0'),
                             [&](const auto one) { return std::ranges::equal(one, path); });
}

std::string_view PathOfUsersFolder() { return {host_paths->list.begin(), std::ranges::find(host_paths->list, '\0')}; }

bool IsStdoutUsersTerminal() { return Ask(folder::kTerminal, kOut, 0, 1) != 0; }

File FindUsersFile(const PrivateString& path) {
  folder::Entry entry{.error = ENOENT};
  TakeAnswer(&entry, Ask(folder::kLookUp, path, 0, sizeof entry));
  if (entry.error != 0) return entry.error == ENOENT ? File{.path = path} : Missing(entry.error);
  if (entry.is_folder != 0) return {FileKind::kFolder, path};
  const auto [number, is_new] = numbers->emplace(path, paths->size());
  if (is_new) paths->push_back(path);
  const abi::Address begin = abi::kMemoryLimit + number->second * kSpacing;
  return {FileKind::kInput, path, {begin, begin + std::min(entry.size_bytes, folder::kMostFileBytes)}};
}

std::uint64_t ReadUsersFile(const File& file, std::uint64_t offset, std::span<char> bytes) {
  const PrivateString& path = paths->at((file.input.begin - abi::kMemoryLimit) / kSpacing);
  for (std::uint64_t done = 0;;) {
    const std::uint64_t size_bytes = Ask(folder::kRead, path, offset + done, std::min(bytes.size() - done, abi::kMiB));
    TakeAnswer(bytes.data() + done, size_bytes);
    SpendOnBytes(size_bytes);
    done += size_bytes;
    if (size_bytes < abi::kMiB || done == bytes.size()) return done;
  }
}

PrivateVector<char> ListUsersFolder(std::string_view path) {
  return TakeAnswer(Ask(folder::kList, path, 0, UINT32_MAX));
}

void RemoveFromUsersFolder(std::string_view path) {
  if (task.is_root()) Ask(folder::kRemove, path, 0, 0);
}

void MakeInUsersFolder(std::string_view folder) {
  if (task.is_root()) Ask(folder::kMakeFolder, folder, 0, 0);
}

}  // namespace tine::guest
