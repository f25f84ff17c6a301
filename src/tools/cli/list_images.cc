#include "tools/cli/list_images.h"

#include <fcntl.h>

#include "abi/user_folder.h"
#include "base/process.h"
#include "data/store/nameless_file.h"
#include "execute/command/image_index.h"
#include "execute/command/image_stack.h"
#include "tools/cli/console.h"
#include "tools/cli/own_files.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<Bytes> ReadIndex(const fs::path& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  if (error) return Fail(ErrorKind::kBadInput, "{}: {}; name an image or a folder", path.native(), error.message());
  Bytes index(std::min<std::uint64_t>(size, sizeof(abi::ImageHeader)));
  const Result<> checked = [&]() -> Result<> {
    const Fd file = TRY(Fd::Open(path, O_RDONLY));
    TRY(file.ReadAt(0, index));
    const abi::ImageHeader header = TRY(ReadImageHeader(index, size));
    index.resize(abi::ImageIndexBytes(header));
    TRY(file.ReadAt(0, index));
    return CheckImageIndex(header, index);
  }();
  if (checked) return index;
  const bool is_of_contents = checked.error().kind == ErrorKind::kBadInput;
  return Fail(ErrorKind::kBadInput, "{}{} {}", path.native(), is_of_contents ? "" : ":", checked.error().message);
}

// Where a link leads on this host, if that is a file or a folder that a test could be given.
std::optional<fs::path> EndOfLink(const fs::path& link, OwnFiles& own) {
  std::error_code error;
  const fs::path end = fs::canonical(link, error);
  if (error || !(fs::is_directory(end, error) || fs::is_regular_file(end, error))) return std::nullopt;
  // A test's kernel makes these.
  if (end == "/" || end == "/tmp" || end == "/var/tmp" || access(end.c_str(), R_OK) != 0) return std::nullopt;
  for (fs::path above; const fs::path& part : end) {
    if (above /= part; above == "/proc" || above == "/sys" || above == "/dev") return std::nullopt;
    if (own.HasOnWay(above)) return std::nullopt;
  }
  return IsImage(end) ? std::nullopt : std::optional(end);
}

// A folder that an image has only on the way to something else lacks the rest of its entries.
bool HasWhole(const ImageStack& image, const fs::path& real) {
  if (const std::uint16_t mode = image.At(real).mode; !S_ISDIR(mode)) return mode != 0;
  if (image.HasOwnTime(real)) return true;
  std::error_code error;
  for (fs::directory_iterator entry(real, error), end; !error && entry != end; entry.increment(error)) {
    if (!HasWhole(image, entry->path())) return false;
  }
  return true;
}

// Where a link leads in the images, unless they lack a folder that it goes up from.
std::optional<fs::path> FollowIn(const ImageStack& images, const fs::path& link) {
  std::vector<fs::path> lacking;
  const fs::path end = FollowPath(link, [&](const fs::path& real) {
    ImageStack::Entry entry = images.At(real);
    if (entry.mode == 0) lacking.push_back(real);
    return std::move(entry.target);
  });
  const auto leads_on = [&](const fs::path& real) { return abi::user_folder::IsWithin(end.native(), real.native()); };
  return end != link && std::ranges::all_of(lacking, leads_on) ? std::optional(end) : std::nullopt;
}

}  // namespace

fs::path EmptyBenchPath() { return SupportFile("empty-bench"); }

std::optional<FileTraits> TraitsOf(const fs::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  FileTraits traits = {.mode = static_cast<std::uint16_t>((status.st_mode & ALLPERMS) | S_IRUSR),
                       .time_ns = TimeOf(status)};
  for (const auto& [begin, end] : HolesOf(file, status)) traits.holes[begin] = end;
  return traits;
}

Result<CommandPlace> ListImages::AddPlace(const ListFile& file, const AddListedFile& add_file) const {
  std::error_code error;
  const fs::path folder = fs::canonical(file.folder(), error);
  if (error) return Fail(ErrorKind::kBadInput, "{}: {}", file.folder().native(), error.message());
  return CommandPlace{TRY(add_file(SupportFile("kernel"))), folder};
}

Result<std::vector<FileRef>> ListImages::Add(const ListFile& file, std::span<const ListFile::NamedPath> named,
                                             const AddListedFile& add_file) {
  std::vector<const Image*> images;
  for (const auto& [name, path, line] : named) {
    images.push_back(TRY(file.At(line, AddOne(path, /*is_lists=*/path == file.folder(), add_file))));
  }
  images.push_back(TRY(AddOne(file.folder(), /*is_lists=*/true, add_file)));
  if (!linked_.contains(images)) {
    const std::optional<FileRef> linked = TRY(PackLinked(images, add_file));
    linked_[images] = linked;
  }
  std::vector<FileRef> files;
  if (const std::optional<FileRef>& linked = linked_[images]) files.push_back(*linked);
  for (const Image* image : images) files.push_back(image->file);
  if (files.size() <= CommandSetup::kMostImages) return files;
  return Fail(ErrorKind::kBadInput, "`image` leaves no room for one of what its folders' links lead to; name fewer");
}

Result<const ListImages::Image*> ListImages::AddOne(const fs::path& path, bool is_lists,
                                                    const AddListedFile& add_file) {
  if (const auto known = added_.find(path); known != added_.end()) return &known->second;
  Image image;
  if (std::error_code ignored; fs::is_directory(path, ignored)) {
    image = TRY(Pack(path, is_lists, add_file));
  } else {
    image.index = TRY(ReadIndex(path));
    image.file = TRY(add_file(path));
    if (!private_file_) private_file_ = FindPrivateFile(image.index);
  }
  return &(added_[path] = std::move(image));
}

Result<ListImages::Image> ListImages::Pack(const fs::path& folder, bool is_lists, const AddListedFile& add_file) {
  OwnFiles own(destinations_);
  HostTree tree(std::bind_front(&OwnFiles::Has, &own), {base_});
  const fs::path real = TRY(tree.AddWayTo(folder));
  if (real != base_) named_.push_back(real);
  TRY(tree.Add(folder));
  own.RemoveTraces(tree);
  TRY(tree.AddWayTo(folder));
  // Users know their files by the links through which their shell came, as from /proj to one disk or another.
  const char* const current = std::getenv("PWD");
  if (std::error_code ignored;
      is_lists && current != nullptr && fs::equivalent(current, ".", ignored) && current != fs::current_path(ignored)) {
    TRY(tree.AddWayTo(current));
  }
  Image image = TRY(Write(tree, folder, add_file));
  image.folder = real;
  image.links = tree.links();
  return image;
}

Result<std::optional<FileRef>> ListImages::PackLinked(std::span<const Image* const> images,
                                                      const AddListedFile& add_file) {
  ImageStack all;
  std::vector<ImageStack> users;
  std::vector<fs::path> packed;
  std::vector<fs::path> links;
  for (const Image* image : images) {
    all.Add(image->index);
    image->folder.empty() ? users.emplace_back().Add(image->index) : packed.push_back(image->folder);
    links.insert(links.end(), image->links.begin(), image->links.end());
  }
  // A folder that is only on the way to a packed one lacks the rest of its entries.
  const auto is_packed = [&](const fs::path& real) {
    const auto has_it = [&](const fs::path& top) { return abi::user_folder::IsWithin(real.native(), top.native()); };
    return std::ranges::any_of(packed, has_it);
  };
  const auto is_users = [&](const fs::path& real) {
    return std::ranges::any_of(users, [&](const ImageStack& image) { return HasWhole(image, real); });
  };
  const auto is_given = [&](const fs::path& real) { return is_packed(real) || is_users(real); };
  OwnFiles own(destinations_);
  HostTree tree(
      [&](const fs::path& real) { return std::ranges::count(packed, real) > 0 || own.Has(real) || is_users(real); },
      {base_});
  tree.set_most_bytes(kMostPackedBytes);
  std::optional<fs::path> first;
  for (std::size_t next = 0; next < links.size(); ++next) {
    const fs::path link = links[next];
    if (const std::optional<fs::path> found = FollowIn(all, link); found && is_given(*found)) continue;
    const std::optional<fs::path> end = EndOfLink(link, own);
    if (!end) continue;
    if (!first) first = link;
    const std::size_t known_links = tree.links().size();
    TRY(tree.AddWayTo(link));
    if (is_given(*end)) continue;
    if (const Result<> added = tree.Add(link); !added) {
      return Fail(ErrorKind::kBadInput,
                  "cannot pack what the link {} leads to: {}; remove the link, or put {} in an image with `tine image`",
                  link.native(), added.error().message, end->native());
    }
    packed.push_back(*end);
    if (!own.IsInDestination(*end)) {
      named_.push_back(*end);
      if (std::error_code ignored; !link_to_folder_ && fs::is_directory(*end, ignored)) link_to_folder_ = link;
    }
    links.insert(links.end(), tree.links().begin() + static_cast<std::ptrdiff_t>(known_links), tree.links().end());
  }
  if (!first) return std::nullopt;
  own.RemoveTraces(tree);
  return TRY(Write(tree, *first, add_file)).file;
}

Result<ListImages::Image> ListImages::Write(HostTree& tree, const fs::path& shown, const AddListedFile& add_file) {
  ImageLayout layout = TRY(tree.LayOut());
  if (layout.image_bytes > kMostPackedBytes) {
    return Fail(ErrorKind::kBadInput,
                "{} has over {} GiB, which is too much to pack at each submission; put the list in a smaller folder, "
                "and pack what else it needs with `tine image`",
                shown.native(), kMostPackedBytes >> 30);
  }
  if (const std::optional<std::string> warning = tree.DescribeUnreadable()) Console().Say("tine: warning: " + *warning);
  if (!private_file_) private_file_ = tree.private_file();
  std::error_code error;
  const fs::path scratch = fs::temp_directory_path(error);
  if (error) return Fail(ErrorKind::kBadInput, "cannot pack {}, for $TMPDIR: {}", shown.native(), error.message());
  const Fd& image = packed_.emplace_back(TRY(CreateScratchFile(scratch)));
  std::uint64_t size = 0;
  TRY(tree.Write(layout, [&](ByteView bytes) -> Result<> {
    if (image.WriteAt(std::exchange(size, size + bytes.size()), bytes)) return {};
    return FailWithErrno(fmt::format("cannot pack {} in {} ($TMPDIR)", shown.native(), scratch.native()));
  }));
  return Image{.file = TRY(add_file(fmt::format("/proc/self/fd/{}", image.get()))), .index = std::move(layout.index)};
}

}  // namespace tine
