#include "execute/task/files_image.h"

#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "abi/image.h"

namespace tine {
namespace {

// A list's files have no modes, and any may be a script.
constexpr std::uint16_t kPermissions = 0755;

// What had gone from a folder of that name stays so.
void MakeFolder(ImageNode& node) {
  if (!S_ISDIR(node.mode)) node = {.mode = S_IFDIR | kPermissions, .entries = std::move(node.entries)};
}

ImageNode& MakeWayTo(const std::filesystem::path& path, ImageNode& root) {
  ImageNode* node = &root;
  for (const std::filesystem::path& part : path.relative_path()) {
    MakeFolder(*node);
    node = &node->entries[part];
  }
  return *node;
}

// It brings no folder back.
void MarkGone(const std::filesystem::path& path, ImageNode& root) {
  ImageNode* node = &root;
  for (const std::filesystem::path& part : path.relative_path()) {
    if (node->mode == 0) MakeFolder(*node);
    node = &node->entries[part];
  }
  *node = {.mode = abi::kImageModeOfGone, .entries = std::move(node->entries)};
}

// The times of the files that earlier parts wrote.
class Dates {
 public:
  explicit Dates(std::uint64_t start_ns) : start_ns_(start_ns), last_ns_(start_ns) {}

  void Add(const abi::PassedName& name) {
    if (name.target.starts_with('/')) {
      const auto found = times_ns_.find(name.target);
      moved_ns_[name.path] = found != times_ns_.end() ? found->second : start_ns_;
      return;
    }
    moved_ns_.erase(name.path);
    if (name.target == abi::PassedName::kNext) last_ns_ += kStepNs;
    std::uint64_t& time_ns = times_ns_[name.path] = last_ns_;
    const bool is_past = name.target.starts_with(abi::PassedName::kPast);
    std::from_chars(name.target.data() + (is_past ? 1 : 0), name.target.data() + name.target.size(), time_ns);
    if (is_past) time_ns = std::min(time_ns, start_ns_);
  }
  std::optional<std::uint64_t> Of(std::string_view path) const {
    for (const auto* times : {&moved_ns_, &times_ns_}) {
      if (const auto found = times->find(path); found != times->end()) return found->second;
    }
    return std::nullopt;
  }
  std::uint64_t next_ns() const { return last_ns_ + kStepNs; }

 private:
  static constexpr std::uint64_t kStepNs = 1'000'000'000;  // Some tools compare whole seconds.

  const std::uint64_t start_ns_;
  std::uint64_t last_ns_;
  std::map<std::string_view, std::uint64_t> times_ns_;
  std::map<std::string_view, std::uint64_t> moved_ns_;  // Apart, since two files may have changed places.
};

}  // namespace

Result<FilesImage> FilesImage::Make(std::span<const FileSet* const> sets, const std::string& folder,
                                    std::uint64_t time_ns, const PassedFiles& passed) {
  FilesImage image;
  ImageNode root = {.mode = S_IFDIR | kPermissions};
  const auto add = [&](const std::filesystem::path& path, const OutputFile& file, std::uint64_t date_ns) {
    MakeWayTo(path, root) = {.mode = S_IFREG | kPermissions,
                             .time_ns = date_ns,
                             .size = file.contents.size,
                             .contents = image.files_.size()};
    image.files_.push_back(file);
  };
  Dates dates(time_ns);
  ForEachPassedName(passed.names, [&](const abi::PassedName& name) {
    if (name.kind == abi::PassedName::Kind::kDated) dates.Add(name);
  });
  for (const FileSet* set : sets) {
    for (const auto& [name, file] : *set) {
      const std::filesystem::path path = std::filesystem::path(folder) / name;
      add(path, {.contents = file}, dates.Of(path.native()).value_or(time_ns));
    }
  }
  ForEachPassedName(passed.names, [&](const abi::PassedName& name) {
    if (name.kind == abi::PassedName::Kind::kGone) return MarkGone(name.path, root);
    if (name.kind == abi::PassedName::Kind::kDated) return;
    ImageNode& node = MakeWayTo(name.path, root);
    if (name.kind == abi::PassedName::Kind::kFolder) return MakeFolder(node);
    node = {.mode = S_IFLNK | ACCESSPERMS, .time_ns = time_ns, .target = std::string(name.target)};
  });
  for (const auto& [path, file] : passed.files) add(path, file, dates.Of(path).value_or(dates.next_ns()));
  image.layout_ = TRY(ImageLayout::Of(root));
  return image;
}

Result<> FilesImage::Read(std::uint64_t offset, MutableByteView bytes, BlobSource& source) const {
  std::ranges::fill(bytes, 0);
  const std::uint64_t end = offset + bytes.size();
  if (const ByteView index = layout_.index; offset < index.size()) {
    std::ranges::copy(index.subspan(offset, std::min(end, index.size()) - offset), bytes.begin());
  }
  const auto end_of = [](const ImageLayout::Piece& piece) { return piece.start + piece.size; };
  auto piece = std::ranges::upper_bound(layout_.pieces, offset, {}, end_of);
  for (; piece != layout_.pieces.end() && piece->start < end; ++piece) {
    const std::uint64_t from = std::max(offset, piece->start);
    const OutputFile& file = files_[piece->contents];
    const FileReader reader(source, file.contents, file.maker);
    std::ranges::copy(TRY(reader.ReadRange(from - piece->start, std::min(end, end_of(*piece)) - from)),
                      bytes.subspan(from - offset).begin());
  }
  return {};
}

}  // namespace tine
