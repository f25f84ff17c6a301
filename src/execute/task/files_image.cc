#include "execute/task/files_image.h"

#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <ranges>

#include "abi/image.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using enum abi::PassedName::Kind;

constexpr std::uint16_t kModeOfUnknown = 0755;  // Any file may be a script.
constexpr std::uint16_t kModeOfNewFile = 0644;
constexpr std::uint64_t kStepNs = 1'000'000'000;  // Some tools compare whole seconds.

// A tree of changes to the images below it. Its paths are real, but for that of RealPath.
class Overlay {
 public:
  explicit Overlay(const ImageStack* below) : below_(below) {}

  const ImageNode& root() const { return root_; }

  ImageStack::Entry At(const fs::path& path) const {
    const ImageNode* node = &root_;
    for (const fs::path& part : path.relative_path()) {
      if (!S_ISDIR(node->mode)) return {};
      const auto found = node->entries.find(part);
      if (found == node->entries.end()) return Below(path);
      node = &found->second;
    }
    if (node->mode == abi::kImageModeOfGone) return {};
    return {node->mode, node->time_ns, node->target};
  }

  // Where Linux would put something of that name: through the links to its folder, and its own if `follows_last`.
  fs::path RealPath(const fs::path& path, bool follows_last) const {
    if (below_ == nullptr) return path;
    const TargetAt target_at = [this](const fs::path& real) { return At(real).target; };
    return follows_last ? FollowPath(path, target_at) : FollowPath(path.parent_path(), target_at) / path.filename();
  }

  ImageNode& MakeWayTo(const fs::path& path) { return Reach(path, /*brings_back=*/true); }
  void MakeFolder(const fs::path& path) { MakeFolder(path, MakeWayTo(path)); }
  void MarkGone(const fs::path& path) {
    ImageNode& node = Reach(path, /*brings_back=*/false);
    node = {.mode = abi::kImageModeOfGone, .entries = std::move(node.entries)};
  }

  // The node by which to change the permissions or the time of a file or a folder. Null if there is neither.
  ImageNode* Amend(const fs::path& path) {
    const ImageStack::Entry entry = At(path);
    if (below_ == nullptr || entry.mode == 0 || S_ISLNK(entry.mode)) return nullptr;
    ImageNode& node = MakeWayTo(path);
    if (node.mode == 0) {
      node.mode = (S_ISDIR(entry.mode) ? S_IFDIR : abi::kImageKindOfAmended) | (entry.mode & ALLPERMS);
      node.time_ns = entry.time_ns;
    }
    return &node;
  }

  // Call it before `path` is made.
  void DateFolderIfNew(const fs::path& path, std::uint64_t time_ns) {
    if (below_ == nullptr || At(path).mode != 0) return;
    DateFolderIfNew(path.parent_path(), time_ns);
    MakeFolder(path.parent_path());
    ImageNode& folder = MakeWayTo(path.parent_path());
    folder.time_ns = std::max(folder.time_ns, time_ns);
  }

 private:
  ImageStack::Entry Below(const fs::path& path) const {
    return below_ != nullptr ? below_->At(path) : ImageStack::Entry();
  }

  // What had gone from a folder of that name stays so.
  void MakeFolder(const fs::path& path, ImageNode& node) const {
    if (S_ISDIR(node.mode)) return;
    const ImageStack::Entry old = node.mode == 0 ? Below(path) : ImageStack::Entry();
    node = {.mode = S_ISDIR(old.mode) ? old.mode : std::uint16_t{S_IFDIR | kModeOfUnknown},
            .time_ns = S_ISDIR(old.mode) ? old.time_ns : 0,
            .entries = std::move(node.entries)};
  }

  ImageNode& Reach(const fs::path& path, bool brings_back) {
    ImageNode* node = &root_;
    fs::path at = "/";
    for (const fs::path& part : path.relative_path()) {
      if (brings_back || node->mode == 0) MakeFolder(at, *node);
      node = &node->entries[part];
      at /= part;
    }
    return *node;
  }

  const ImageStack* const below_;
  ImageNode root_ = {.mode = S_IFDIR | kModeOfUnknown};
};

// The times of the files that earlier parts wrote.
class Dates {
 public:
  explicit Dates(std::uint64_t start_ns) : start_ns_(start_ns), last_ns_(start_ns) {}

  // `path` must outlive this.
  void AddGiven(std::string_view path, std::uint64_t time_ns) { times_ns_[path] = time_ns; }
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
  const std::uint64_t start_ns_;
  std::uint64_t last_ns_;
  std::map<std::string_view, std::uint64_t> times_ns_;
  std::map<std::string_view, std::uint64_t> moved_ns_;  // Apart, since two files may have changed places.
};

struct GivenFile {
  FileRef contents;
  FileTraits traits = {.mode = kModeOfUnknown};
};

// By path. Their times become a step apart, from `time_ns` on, which is left at the last.
std::map<std::string, GivenFile> ListGiven(std::span<const FilesImage::Given> sets, const fs::path& folder,
                                           std::uint64_t& time_ns) {
  std::map<std::string, GivenFile> given;
  for (const auto& [files, traits] : sets) {
    for (const auto& [name, contents] : *files) {
      GivenFile& file = given[folder / name] = {contents};
      if (traits != nullptr && traits->contains(name)) file.traits = traits->at(name);
    }
  }
  std::map<std::uint64_t, std::uint64_t> times_ns;
  for (const GivenFile& file : given | std::views::values) times_ns[file.traits.time_ns] = 0;
  for (bool is_first = true; std::uint64_t& ranked_ns : times_ns | std::views::values) {
    ranked_ns = time_ns += std::exchange(is_first, false) ? 0 : kStepNs;
  }
  for (GivenFile& file : given | std::views::values) file.traits.time_ns = times_ns[file.traits.time_ns];
  return given;
}

// What the names say of permissions and holes, by path.
std::map<std::string_view, FileTraits> TraitsIn(std::string_view names) {
  std::map<std::string_view, FileTraits> traits;
  ForEachPassedName(names, [&](const abi::PassedName& name) {
    if (name.kind == kGone) traits.erase(name.path);
    if (name.kind == kMode) traits[name.path].mode = S_IFREG | name.mode();
    if (name.kind != kHole) return;
    const char* const last = name.target.end();
    std::uint64_t begin = 0;
    const char* const space = std::from_chars(name.target.begin(), last, begin).ptr;
    if (space != last) std::from_chars(space + 1, last, traits[name.path].holes[begin]);
  });
  return traits;
}

void ChangeNames(std::string_view names, std::uint64_t time_ns, Overlay& overlay) {
  ForEachPassedName(names, [&](const abi::PassedName& name) {
    if (name.kind != kGone && name.kind != kFolder && name.kind != kLink) return;
    // A bench makes a folder where the images have a link to one, since it cannot see that.
    const fs::path path = overlay.RealPath(name.path, /*follows_last=*/name.kind == kFolder);
    if (name.kind == kGone) return overlay.MarkGone(path);
    if (name.kind == kFolder) return overlay.MakeFolder(path);
    overlay.MakeWayTo(path) = {.mode = S_IFLNK | ACCESSPERMS, .time_ns = time_ns, .target = std::string(name.target)};
  });
}

}  // namespace

Result<FilesImage> FilesImage::Make(std::span<const Given> sets, const std::string& folder, std::uint64_t time_ns,
                                    const PassedFiles& passed, const ImageStack* below) {
  FilesImage image;
  Overlay overlay(below);
  const auto add = [&](const fs::path& path, const OutputFile& file, const FileTraits& traits) {
    ImageNode& node = overlay.MakeWayTo(path) = {.mode = static_cast<std::uint16_t>(S_IFREG | (traits.mode & ALLPERMS)),
                                                 .time_ns = traits.time_ns,
                                                 .size = file.contents.size,
                                                 .contents = image.files_.size()};
    for (const auto& [begin, end] : traits.holes) {
      if (begin < end && end < node.size + abi::kImagePageBytes) node.holes.push_back({begin, end});
    }
    image.files_.push_back(file);
  };
  const std::map<std::string, GivenFile> given = ListGiven(sets, folder, time_ns);
  Dates dates(time_ns);
  for (const auto& [path, file] : given) dates.AddGiven(path, file.traits.time_ns);
  std::set<std::string_view> dated;
  ForEachPassedName(passed.names, [&](const abi::PassedName& name) {
    if (name.kind == kDated) dates.Add(name);
    if (name.kind == kDated) dated.insert(name.path);
  });
  for (auto [path, file] : given) {
    const fs::path real = overlay.RealPath(path, /*follows_last=*/false);
    overlay.DateFolderIfNew(real, file.traits.time_ns);
    file.traits.time_ns = dates.Of(path).value_or(time_ns);
    add(real, {.contents = file.contents}, file.traits);
  }
  ChangeNames(passed.names, time_ns, overlay);
  std::map<std::string_view, FileTraits> traits = TraitsIn(passed.names);
  const auto amend = [&](std::string_view path) {
    return passed.files.contains(std::string(path)) ? nullptr : overlay.Amend(overlay.RealPath(path, true));
  };
  for (const auto& [path, told] : traits) {
    if (ImageNode* node = told.mode != 0 ? amend(path) : nullptr) {
      node->mode = (node->mode & S_IFMT) | (told.mode & ALLPERMS);
    }
  }
  for (const std::string_view path : dated) {
    if (ImageNode* node = amend(path)) node->time_ns = dates.Of(path).value_or(time_ns);
  }
  std::map<fs::path, std::uint64_t> written_ns;  // Links may give one file several names, and its last write counts.
  for (const auto& [path, file] : passed.files) {
    const fs::path real = overlay.RealPath(path, /*follows_last=*/true);
    FileTraits& told = traits[path];
    told.time_ns = dated.contains(path) ? dates.Of(path).value_or(time_ns) : dates.next_ns();
    if (written_ns[real] > told.time_ns) continue;
    written_ns[real] = told.time_ns;
    if (const std::uint16_t old = overlay.At(real).mode; told.mode == 0) {
      told.mode = below == nullptr ? kModeOfUnknown : old == 0 || S_ISDIR(old) ? kModeOfNewFile : old;
    }
    if (passed.made_by_bench.contains(path)) overlay.DateFolderIfNew(real, told.time_ns);
    add(real, file, told);
  }
  image.layout_ = TRY(ImageLayout::Of(overlay.root()));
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
