#include "tools/cli/list_images.h"

#include <fcntl.h>

#include "base/process.h"
#include "cluster/config/config.h"
#include "data/store/nameless_file.h"
#include "execute/command/image_index.h"
#include "tools/cli/console.h"
#include "tools/cli/receipt.h"
#include "tools/client/home.h"
#include "tools/client/shared_home.h"
#include "tools/image/host_tree.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<> CheckImage(const fs::path& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  if (error) return Fail(ErrorKind::kBadInput, "{}: {}; name an image or a folder", path.native(), error.message());
  const Result<> checked = [&]() -> Result<> {
    const Fd file = TRY(Fd::Open(path, O_RDONLY));
    Bytes index(std::min<std::uint64_t>(size, sizeof(abi::ImageHeader)));
    TRY(file.ReadAt(0, index));
    const abi::ImageHeader header = TRY(ReadImageHeader(index, size));
    index.resize(abi::ImageIndexBytes(header));
    TRY(file.ReadAt(0, index));
    return CheckImageIndex(header, index);
  }();
  if (checked) return {};
  const bool is_of_contents = checked.error().kind == ErrorKind::kBadInput;
  return Fail(ErrorKind::kBadInput, "{}{} {}", path.native(), is_of_contents ? "" : ":", checked.error().message);
}

}  // namespace

fs::path EmptyBenchPath() { return SupportFile("empty-bench"); }

ListImages::ListImages(std::vector<fs::path> left_out) {
  left_out.push_back(UsualFolder().value_or(Home::DefaultFolder().value_or("")));
  for (const fs::path& path : left_out) {
    if (std::error_code ignored; !path.empty()) {
      const fs::path real = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
      left_out_.insert(real.has_filename() ? real : real.parent_path());
    }
  }
}

Result<CommandPlace> ListImages::AddPlace(const ListFile& file, const AddListedFile& add_file) const {
  std::error_code error;
  const fs::path folder = fs::canonical(file.folder(), error);
  if (error) return Fail(ErrorKind::kBadInput, "{}: {}", file.folder().native(), error.message());
  return CommandPlace{TRY(add_file(SupportFile("kernel"))), folder};
}

Result<FileRef> ListImages::Add(const fs::path& path, const AddListedFile& add_file) {
  if (const auto known = added_.find(path); known != added_.end()) return known->second;
  if (std::error_code ignored; fs::is_directory(path, ignored)) return added_[path] = TRY(Pack(path, add_file));
  TRY(CheckImage(path));
  return added_[path] = TRY(add_file(path));
}

// Results of earlier runs are not inputs, and a cluster's folder or a user's has secret keys.
bool ListImages::IsLeftOut(const fs::path& real) const {
  std::error_code ignored;
  if (left_out_.contains(real)) return true;
  return fs::is_directory(fs::symlink_status(real, ignored)) &&
         (fs::exists(real / kReceiptName, ignored) || fs::exists(real / kClusterFile, ignored));
}

Result<FileRef> ListImages::Pack(const fs::path& folder, const AddListedFile& add_file) {
  HostTree tree([this](const fs::path& real) { return IsLeftOut(real); });
  TRY(tree.Add(folder));
  const ImageLayout layout = TRY(tree.LayOut());
  if (layout.image_bytes > kMostPackedBytes) {
    return Fail(ErrorKind::kBadInput,
                "{} has over {} GiB, which is too much to pack at each submission; put the list in a smaller folder, "
                "and pack what else it needs with `tine image`",
                folder.native(), kMostPackedBytes >> 30);
  }
  if (const std::optional<std::string> warning = tree.DescribeUnreadable()) Console().Say("tine: warning: " + *warning);
  std::error_code error;
  const fs::path scratch = fs::temp_directory_path(error);
  if (error) return Fail(ErrorKind::kBadInput, "cannot pack {}, for $TMPDIR: {}", folder.native(), error.message());
  const Fd& image = packed_.emplace_back(TRY(CreateScratchFile(scratch)));
  std::uint64_t size = 0;
  TRY(tree.Write(layout, [&](ByteView bytes) -> Result<> {
    if (image.WriteAt(std::exchange(size, size + bytes.size()), bytes)) return {};
    return FailWithErrno(fmt::format("cannot pack {} in {} ($TMPDIR)", folder.native(), scratch.native()));
  }));
  return add_file(fmt::format("/proc/self/fd/{}", image.get()));
}

}  // namespace tine
