#include "tools/client/user_folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <map>

#include "base/relative_name.h"
#include "tools/client/local_world.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
namespace folder = abi::user_folder;
using folder::IsWithin;

constexpr std::size_t kMostHeldFiles = 256;
constexpr int kMostLinks = 40;
constexpr unsigned kWantedFields = STATX_BASIC_STATS | STATX_BTIME;

std::uint64_t Digest(std::initializer_list<std::uint64_t> numbers) {
  std::uint64_t digest = 0;
  std::memcpy(&digest, HashValues("user's file", std::vector(numbers)).bytes.data(), sizeof digest);
  return digest;
}

std::uint64_t Nanoseconds(statx_timestamp time) { return time.tv_sec * 1'000'000'000ULL + time.tv_nsec; }

// A new file may have the inode of one that was removed.
std::uint64_t IdentityOf(const struct statx& status) {
  return Digest({status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                 (status.stx_mask & STATX_BTIME) != 0 ? Nanoseconds(status.stx_btime) : 0});
}

void AppendWithNul(Bytes& bytes, const std::string& text) { Append(bytes, AsBytes({text.c_str(), text.size() + 1})); }

Result<Bytes> List(const fs::path& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> reader(opendir(path.c_str()), closedir);
  if (!reader) return FailWithErrno("cannot list " + path.native(), ErrorKind::kAbort);
  std::map<std::string, unsigned char> types;
  for (const dirent* entry = nullptr; errno = 0, (entry = readdir(reader.get())) != nullptr;) {
    if (IsPlainRelativeName(entry->d_name)) types.emplace(entry->d_name, entry->d_type);
  }
  if (errno != 0) return FailWithErrno("cannot list " + path.native(), ErrorKind::kAbort);
  Bytes list;
  for (auto [name, type] : types) {
    if (struct stat status{}; type == DT_UNKNOWN) {
      if (lstat((path / name).c_str(), &status) != 0) {
        if (errno == ENOENT) continue;
        return FailWithErrno("cannot list " + path.native(), ErrorKind::kAbort);
      }
      type = IFTODT(status.st_mode);
    }
    list.push_back(type);
    AppendWithNul(list, name);
  }
  return list;
}

struct Way {
  fs::path end;  // It need not exist. Empty for a loop, or for a device, of which the program has its own.
  std::vector<std::pair<fs::path, fs::path>> links;  // With their targets.
};

// From the folder `at`, which has no links in its path.
Result<Way> Follow(fs::path at, const fs::path& path) {
  Way way;
  for (std::deque<fs::path> parts(path.begin(), path.end()); !parts.empty();) {
    const fs::path part = std::move(parts.front());
    parts.pop_front();
    if (part.empty() || part == ".") continue;
    fs::path next = part == ".." ? at.parent_path() : at / part;
    if (next == "/proc" || (at == "/dev" && part != "shm") || way.links.size() > kMostLinks) return way;
    std::error_code error;
    fs::path target = fs::read_symlink(next, error);
    if (!error) {
      parts.insert(parts.begin(), target.begin(), target.end());
      way.links.emplace_back(std::move(next), std::move(target));
    } else if (const int why = error.value(); why == EINVAL || why == ENOENT || why == ENOTDIR || why == EACCES) {
      at = std::move(next);
    } else {
      return Fail(ErrorKind::kAbort, "cannot look at {}: {}", next.native(), error.message());
    }
  }
  way.end = std::move(at);
  return way;
}

LogValue PartOf(ByteView all, const LogRequest& request) {
  const ByteView rest = all.subspan(std::min(request.offset, all.size()));
  return {.bytes = ToBytes(rest.first(std::min(request.size, rest.size())))};
}

}  // namespace

Result<UserFileStatus> UserFileStatus::Of(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, kWantedFields, &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR || errno == EACCES || errno == ENAMETOOLONG) {
      return UserFileStatus{{.error = errno}};
    }
    return FailWithErrno("cannot look at " + path.native(), ErrorKind::kAbort);
  }
  folder::Entry entry{.size_bytes = status.stx_size,
                      .device = makedev(status.stx_dev_major, status.stx_dev_minor),
                      .identity = IdentityOf(status),
                      .mode = status.stx_mode};
  entry.stamp = Digest({entry.identity, status.stx_size, Nanoseconds(status.stx_mtime)});
  if (geteuid() != 0 && geteuid() != status.stx_uid) entry.denied = folder::Entry::kChangeMode;
  for (const int use : {R_OK, W_OK, X_OK}) {
    if (S_ISLNK(entry.mode) || access(path.c_str(), use) == 0) continue;
    if (errno == ENOENT) return UserFileStatus{{.error = errno}};
    if (errno != EACCES && errno != EROFS && errno != EPERM && errno != ETXTBSY) {
      return FailWithErrno("cannot look at " + path.native(), ErrorKind::kAbort);
    }
    entry.denied |= use;
  }
  return UserFileStatus{entry, status.stx_nlink};
}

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
  const std::string_view question = std::string_view(request.name).substr(0, request.name.find('/', 1) + 1);
  const std::string_view rest = std::string_view(request.name).substr(question.size());
  if (question == folder::kTerminal) return PartOf(Bytes(isatty(STDOUT_FILENO)), request);
  if (question == folder::kUmask) return PartOf(BytesOf(umask_), request);
  if (question == folder::kLookUp) return PartOf(TRY(LookUp(rest)), request);
  if (question == folder::kList) return PartOf(TRY(List(TRY(PathOf(rest)))), request);
  if (question == folder::kRead) return LogValue{.bytes = TRY(Read(rest, request))};
  if (question == folder::kChange) has_changes_ = true;
  if (question == folder::kNotFound || question == folder::kNotMade) NoteOutOfReach(question, rest);
  if (question == "/look-up/" || question == "/list/") {
    return Fail(ErrorKind::kAbort, "an earlier Tine built this program, which could destroy files here; link it again");
  }
  return LogValue();
}

Result<fs::path> UserFolder::PathOf(std::string_view name) const {
  if (name.empty()) return ".";
  if (IsPlainRelativeName(name)) {
    if (!IsWithin(name, folder::kLinked)) return name;
    fs::path path = fs::path("/") / name.substr(folder::kLinked.size());
    const MutexLock lock(mutex_);
    for (fs::path above; const fs::path& part : path) {
      if (linked_places_.contains(above /= part)) return path;
    }
  }
  return Fail(ErrorKind::kAbort, "the run asked for {}, which is outside the current folder", name);
}

std::set<std::string> UserFolder::out_of_reach() const {
  const MutexLock lock(mutex_);
  return out_of_reach_;
}

Result<Bytes> UserFolder::LookUp(std::string_view name) {
  const fs::path path = TRY(PathOf(name));
  const folder::Entry entry = TRY(UserFileStatus::Of(path)).entry;
  Bytes answer = ToBytes(BytesOf(entry));
  // The program may be opening it. If it cannot be held, a read will say why.
  if (S_ISREG(entry.mode)) std::ignore = Hold(entry.identity, path);
  if (!S_ISLNK(entry.mode)) return answer;

  const std::string top = TRY(Paths()).front();
  const Way way = TRY(Follow(top, path));
  if (way.links.empty()) return Fail(ErrorKind::kAbort, "the link {} changed as it was read", path.native());
  const bool leads_out = !way.end.empty() && !IsWithin(way.end.native(), top);
  AppendWithNul(answer, way.links.front().second);
  AppendWithNul(answer, leads_out ? way.end : "");
  for (const auto& [link, target] : way.links) {
    if (IsWithin(link.native(), top)) continue;
    AppendWithNul(answer, link);
    AppendWithNul(answer, target);
  }
  const MutexLock lock(mutex_);
  if (leads_out) linked_places_.insert(way.end);
  return answer;
}

Result<Bytes> UserFolder::Read(std::string_view identity_and_name, const LogRequest& request) {
  std::uint64_t identity = 0;
  const std::size_t size = identity_and_name.copy(reinterpret_cast<char*>(&identity), sizeof identity);
  const fs::path path = TRY(PathOf(identity_and_name.substr(size)));
  return ReadPartOfFile(*TRY(Hold(identity, path)), path.native(), request.offset, request.size);
}

Result<std::shared_ptr<Fd>> UserFolder::Hold(std::uint64_t identity, const fs::path& path) {
  const MutexLock lock(mutex_);
  if (const auto held = std::ranges::find(held_, identity, [](const auto& one) { return one.first; });
      held != held_.end()) {
    held_.splice(held_.begin(), held_, held);
    return held->second;
  }
  const auto file = std::make_shared<Fd>(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct statx status{};
  if (!*file || statx(file->get(), "", AT_EMPTY_PATH, kWantedFields, &status) != 0) {
    return FailWithErrno("cannot read " + path.native(), ErrorKind::kAbort);
  }
  if (IdentityOf(status) != identity) {
    return Fail(ErrorKind::kAbort, "{} was replaced while the program had it open; run it again", path.native());
  }
  if (held_.size() == kMostHeldFiles) held_.pop_back();
  return held_.emplace_front(identity, file).second;
}

void UserFolder::NoteOutOfReach(std::string_view question, std::string_view paths) {
  const fs::path path = paths.substr(0, paths.find('\0'));
  const MutexLock lock(mutex_);
  if (question == folder::kNotMade) {
    if (access(path.parent_path().c_str(), W_OK) != 0) return;
    out_of_reach_.insert(fmt::format(
        "cannot change {}: only the current folder can be written; link that place into it", path.native()));
  } else if (struct stat status{}; stat(path.c_str(), &status) == 0) {
    out_of_reach_.insert(fmt::format("cannot open {}: only the current folder can be read; link that into it",
                                     paths.substr(paths.find('\0') + 1)));
  }
}

}  // namespace tine
