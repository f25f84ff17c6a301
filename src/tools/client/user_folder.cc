#include "tools/client/user_folder.h"

#include <sys/stat.h>
#include <unistd.h>

#include "abi/user_folder.h"
#include "base/relative_name.h"
#include "tools/client/local_world.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
namespace folder = abi::user_folder;

folder::Entry LookUp(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {.error = errno == ENAMETOOLONG ? ENOENT : errno};
  if (S_ISDIR(status.st_mode)) return {.is_folder = 1};
  if (!S_ISREG(status.st_mode)) return {.error = ENXIO};
  if (access(path.c_str(), R_OK) != 0) return {.error = errno};
  return {.size_bytes = static_cast<std::uint64_t>(status.st_size)};
}

Bytes List(const fs::path& path) {
  std::set<std::string> names;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, ignored)) {
    const bool is_folder = entry.is_directory(ignored);
    if (is_folder || entry.is_regular_file(ignored))
      names.insert(entry.path().filename().native() + (is_folder ? "/" : ""));
  }
  Bytes list;
  for (const std::string& name : names) Append(list, AsBytes({name.c_str(), name.size() + 1}));
  return list;
}

LogValue PartOf(ByteView all, const LogRequest& request) {
  const ByteView rest = all.subspan(std::min(request.offset, all.size()));
  return {.bytes = ToBytes(rest.first(std::min(request.size, rest.size())))};
}

// The program takes a link to a folder for that folder. So to remove the link, it would first empty what that leads to.
bool IsBehindLink(fs::path path) {
  for (std::error_code ignored; path.has_parent_path();) {
    path = path.parent_path();
    if (fs::is_symlink(path, ignored)) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<std::string>> UserFolder::Paths() {
  std::error_code error;
  std::vector<std::string> paths = {fs::current_path(error)};
  if (error) return Fail(ErrorKind::kBadInput, "cannot find the current folder: {}", error.message());
  const char* shells = std::getenv("PWD");
  if (shells != nullptr && shells != paths[0] && fs::equivalent(shells, ".", error)) paths.emplace_back(shells);
  return paths;
}

Result<LogValue> UserFolder::Sample(const LogRequest& request) {
  if (request.kind != LogRequest::Kind::kReadLive || !request.name.starts_with('/')) return rest_->Sample(request);
  if (request.name == folder::kTerminal) return PartOf(Bytes(isatty(STDOUT_FILENO)), request);
  const std::string question = request.name.substr(0, request.name.find('/', 1) + 1);
  const std::string name = request.name.substr(question.size());
  if (!IsPlainRelativeName(name)) return request.name == folder::kList ? PartOf(List("."), request) : LogValue();
  if (question == folder::kLookUp) return PartOf(BytesOf(LookUp(name)), request);
  if (question == folder::kList) return PartOf(List(name), request);
  if (question == folder::kRead) return LogValue{.bytes = TRY(ReadLiveFile(name, request.offset, request.size))};
  if (question != folder::kRemove && question != folder::kMakeFolder) return LogValue();
  const MutexLock lock(mutex_);
  changes_[name] = question == folder::kMakeFolder;
  return LogValue();
}

Result<> UserFolder::FinishDelivery(const std::set<std::string_view>& written) {
  const MutexLock lock(mutex_);
  for (const auto& [name, is_folder] : changes_) {
    std::error_code error;
    if (written.contains(name)) continue;
    if (is_folder) fs::create_directories(name, error);
    if (!is_folder && !IsBehindLink(name)) fs::remove(name, error);
    if (error && error != std::errc::directory_not_empty) {
      return Fail(ErrorKind::kUnavailable, "cannot {} {}: {}", is_folder ? "make" : "remove", name, error.message());
    }
  }
  return {};
}

}  // namespace tine
