#include "tools/cli/receipt.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/relative_name.h"
#include "base/small_file.h"
#include "net/base64.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftName = ".tine-out.new";
constexpr std::string_view kHeader = "tine --out receipt 2\n";
constexpr std::string_view kBinaryHeader = "tine --out receipt 1\n";

std::string StartFor(std::string_view header, std::string_view body) {
  return fmt::format("{}{}\n", header, HashBytes(AsBytes(body)).Hex());
}

bool HasName(const Fd& file, const fs::path& path) {
  struct stat opened{}, named{};
  return fstat(file.get(), &opened) == 0 && lstat(path.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

}  // namespace

bool IsReceiptName(std::string_view name) { return name == kReceiptName || name == kDraftName; }

std::uint64_t InodeOf(const fs::path& folder) {
  struct stat status{};
  return stat(folder.c_str(), &status) == 0 ? status.st_ino : 0;
}

Result<Receipt> Receipt::Read(const fs::path& folder) {
  const fs::path path = folder / kReceiptName;
  if (std::error_code error; !fs::is_regular_file(path, error)) return Receipt();
  const std::string text = TRY(ReadSmallFile(path));
  if (text.empty()) return Receipt();
  const bool is_binary = text.starts_with(kBinaryHeader);
  const std::string_view header = is_binary ? kBinaryHeader : kHeader;
  const std::string_view body = std::string_view(text).substr(std::min(text.size(), StartFor(header, {}).size()));
  if (!text.starts_with(StartFor(header, body))) return Fail(ErrorKind::kUnavailable, "{} is damaged", path.native());
  const std::string encoded = is_binary ? std::string(body) : FromBase64(body);
  Receipt receipt = TRY(Decode<Receipt>(AsBytes(encoded), "receipt"));
  receipt.Forget([](const File& file) { return !IsPlainRelativeName(file.name); });
  return receipt;
}

void Receipt::Forget(const std::function<bool(const File&)>& is_gone) {
  for (Delivery& delivery : deliveries) std::erase_if(delivery.files, is_gone);
  std::erase_if(deliveries, [](const Delivery& delivery) { return delivery.files.empty(); });
}

// The lock is on the receipt, since NFS does not share a folder's among hosts.
Result<ReceiptLock> ReceiptLock::Take(const fs::path& folder, const std::function<void()>& on_wait) {
  const fs::path path = folder / kReceiptName;
  constexpr int kFlags = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  for (bool has_waited = false;;) {
    Fd file(open(path.c_str(), O_RDWR | O_CREAT | kFlags, DEFFILEMODE));
    // Another account's can still be replaced.
    if (!file && errno == EACCES && access(folder.c_str(), W_OK) == 0) file = Fd(open(path.c_str(), O_RDONLY | kFlags));
    if (!file) return FailWithErrno("cannot write " + path.native());
    // Any other error is of a file system that has no locks.
    if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      if (!std::exchange(has_waited, true)) on_wait();
      TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX));
    }
    if (!HasName(file, path)) continue;
    unlink((folder / kDraftName).c_str());  // A killed command's.
    return ReceiptLock(path, std::move(file));
  }
}

ReceiptLock::~ReceiptLock() {
  if (struct stat status{}; file_ && fstat(file_.get(), &status) == 0 && status.st_size == 0) unlink(path_.c_str());
}

Result<> ReceiptLock::Save(const Receipt& receipt) {
  const fs::path draft = path_.parent_path() / kDraftName;
  // Text, since users' scripts read every file of the folder.
  const std::string body = ToBase64(AsText(Encode(receipt)));
  const std::string text = receipt.deliveries.empty() ? "" : StartFor(kHeader, body) + body;
  Fd file = TRY(Fd::Open(draft, O_RDWR | O_CREAT | O_EXCL, DEFFILEMODE));
  flock(file.get(), LOCK_EX);
  if (!file.WriteAt(0, AsBytes(text)) || (fsync(file.get()) != 0 && errno != EINVAL) ||
      rename(draft.c_str(), path_.c_str()) != 0) {
    const auto failure = FailWithErrno("cannot write " + path_.native());
    unlink(draft.c_str());
    return failure;
  }
  file_ = std::move(file);
  return SyncFolder(path_.parent_path());
}

}  // namespace tine
