#include "runs/vault/host_claim.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <thread>

#include "base/fd.h"
#include "base/hash.h"
#include "base/quoted.h"
#include "base/small_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr char kClaimFile[] = "host-claim";
// That of a local file system names no host, so that TINE_HOME can be moved, or mounted in a container. It is kept as
// an empty folder, which no kill can leave half made.
constexpr std::string_view kLocalClaim = "the host whose disk it is on\n";
// A claim is empty from when it is made until it is written.
constexpr int kLooksAtEmptyClaim = 200;
constexpr std::chrono::milliseconds kPauseBetweenLooks{25};

constexpr long kZfsMagic = 0x2fc12fc1, kBcachefsMagic = 0xca451a4e;
constexpr auto kLocalFileSystems =
    std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, TMPFS_MAGIC,
                         RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC, kZfsMagic, kBcachefsMagic});

bool IsLocal(const struct statfs& system) { return std::ranges::count(kLocalFileSystems, system.f_type) != 0; }

std::string HostName() {
  utsname host{};
  uname(&host);
  return host.nodename;
}

// Its first line is for people.
std::string ClaimByName(const fs::path& place) {
  const std::string machine = ReadSmallFile("/etc/machine-id").value_or("");
  return fmt::format("{}:{}\n{}\n", HostName(), place.native(), HashBytes(AsBytes("tine " + machine)).Hex());
}

Result<std::string> OwnClaim(const fs::path& home) {
  struct statfs system{};
  if (statfs(home.c_str(), &system) != 0) return FailWithErrno(home.native());
  if (IsLocal(system)) return std::string(kLocalClaim);
  std::error_code error;
  const fs::path place = fs::canonical(home, error);
  if (error) return Fail(ErrorKind::kUnavailable, "{}: {}", home.native(), error.message());
  return ClaimByName(place);
}

Result<std::optional<std::string>> ReadClaim(const fs::path& home) {
  const fs::path file = home / kClaimFile;
  for (int looks = 1;; ++looks) {
    struct stat status{};
    if (stat(file.c_str(), &status) != 0 && errno == ENOENT) return std::nullopt;
    if (S_ISDIR(status.st_mode)) return std::string(kLocalClaim);
    std::string claim = TRY(ReadSmallFile(file));
    if (!claim.empty() || looks == kLooksAtEmptyClaim) return claim;
    std::this_thread::sleep_for(kPauseBetweenLooks);
  }
}

Result<> CheckIsOwn(const std::string& claim, const fs::path& home) {
  if (claim == TRY(OwnClaim(home))) return {};
  return Fail(ErrorKind::kBadInput,
              "{} belongs to {}, and two hosts that shared it would lose runs; set TINE_HOME to a folder on a local "
              "disk or, once no tine is running there, delete {}",
              home.native(), Quoted(claim.substr(0, claim.find('\n'))), (home / kClaimFile).native());
}

}  // namespace

Result<> CheckHostClaim(const fs::path& home) {
  const std::optional<std::string> claim = TRY(ReadClaim(home));
  return claim ? CheckIsOwn(*claim, home) : Result<>();
}

Result<> ClaimForThisHost(const fs::path& home) {
  const std::string claim = TRY(OwnClaim(home));
  const fs::path path = home / kClaimFile;
  // If that fails for another reason, it goes on without: `tine rm` must work on a full disk.
  if (claim == kLocalClaim)
    return mkdir(path.c_str(), 0700) != 0 && errno == EEXIST ? CheckHostClaim(home) : Result<>();
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file && errno == EEXIST) return CheckIsOwn(TRY(ReadClaim(home)).value_or("another host"), home);
  if (file && file.WriteAt(0, AsBytes(claim)) && file.SyncData()) return {};
  Result<> failure = FailWithErrno("cannot write " + path.native());
  if (file) unlink(path.c_str());
  return failure;
}

std::string OwnerOf(const fs::path& home) {
  const std::string claim = ReadClaim(home).value_or(std::nullopt).value_or("");
  const std::string host = claim.substr(0, claim.find_first_of(":\n"));
  return host.empty() ? "no host" : claim == kLocalClaim ? host : Quoted(host);
}

bool IsOnLocalDisk(const fs::path& folder) {
  std::error_code ignored;
  struct statfs system{};
  fs::path existing = fs::absolute(folder, ignored);
  while (statfs(existing.c_str(), &system) != 0 && existing.has_relative_path()) existing = existing.parent_path();
  return IsLocal(system);
}

std::string NameOfThisHost(const fs::path& folder) {
  std::error_code ignored;
  std::string name = HostName();
  std::ranges::replace(name, '/', '_');
  const std::string claim = ClaimByName(fs::weakly_canonical(fs::absolute(folder, ignored), ignored));
  return fmt::format("{}-{:.8}", name, HashBytes(AsBytes(claim)).Hex());
}

}  // namespace tine
