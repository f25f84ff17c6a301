#include "tools/cli/receipts.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/relative_name.h"
#include "base/small_file.h"
#include "tools/client/home.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLinkToFolder = "folder";
constexpr std::chrono::hours kTimeBetweenLooks{24};

Result<fs::path> PlaceOfReceipts(const fs::path& folder) {
  std::error_code error;
  const fs::path whole = fs::canonical(folder, error);
  if (error) return Fail(ErrorKind::kUnavailable, "cannot find {}: {}", folder.native(), error.message());
  return TRY(Home::DefaultFolder()) / "receipts" / HashBytes(AsBytes(whole.native())).Hex();
}

// One that cannot be listed has none: a file with no receipt is taken for the user's, and is never removed.
std::vector<fs::path> EntriesOf(const fs::path& place) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(place, error), end; !error && entry != end; entry.increment(error)) {
    entries.push_back(*entry);
  }
  return entries;
}

void DropThoseOfGoneFolders(const fs::path& top) {
  const fs::file_time_type now = fs::file_time_type::clock::now();
  for (const fs::path& place : EntriesOf(top)) {
    std::error_code error;
    if (fs::last_write_time(place, error) > now - kTimeBetweenLooks || error) continue;
    fs::last_write_time(place, now, error);
    if (!fs::exists(place / kLinkToFolder, error) && !error) fs::remove_all(place, error);
  }
}

}  // namespace

Result<std::optional<FileStamp>> FileStamp::Of(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR) {
    return FailWithErrno("cannot look at " + path.native());
  }
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return FileStamp{status.st_ino, static_cast<std::uint64_t>(status.st_size),
                   static_cast<std::uint64_t>(status.st_mtim.tv_sec) * std::nano::den + status.st_mtim.tv_nsec};
}

Result<std::vector<Receipt>> ReadReceipts(const fs::path& folder) {
  std::vector<Receipt> receipts;
  for (const fs::path& path : EntriesOf(PlaceOfReceipts(folder).value_or(fs::path()))) {
    if (path.filename().native().size() != Hash().Hex().size()) continue;  // The link, or another command's draft.
    const Result<std::string> text = ReadSmallFile(path);
    if (!text) continue;
    const bool is_sound = HashBytes(AsBytes(*text)).Hex() == path.filename();
    Receipt receipt = is_sound ? Decode<Receipt>(AsBytes(*text), "receipt").value_or(Receipt()) : Receipt();
    for (Receipt::File& file : std::exchange(receipt.files, {})) {
      if (!IsPlainRelativeName(file.name)) continue;
      if (TRY(FileStamp::Of(folder / file.name)) == file.stamp) receipt.files.push_back(std::move(file));
    }
    if (receipt.files.empty()) {
      unlink(path.c_str());
    } else {
      receipts.push_back(std::move(receipt));
    }
  }
  return receipts;
}

Result<> AddReceipt(const fs::path& folder, const Receipt& receipt) {
  const fs::path place = TRY(PlaceOfReceipts(folder));
  TRY(MakePrivateFolder(place.parent_path()));
  const Bytes bytes = Encode(receipt);
  TRY(WriteSyncedFile(place / HashBytes(bytes).Hex(), AsText(bytes)));
  std::error_code is_there_already;
  fs::create_symlink(fs::canonical(folder, is_there_already), place / kLinkToFolder, is_there_already);
  DropThoseOfGoneFolders(place.parent_path());
  return {};
}

}  // namespace tine
