#include "simulation/disk.h"

#include <fstream>
#include <utility>

namespace tine::simulation {
namespace {

namespace fs = std::filesystem;

std::string Contents(const fs::path& file) {
  std::string contents(fs::file_size(file), '\0');
  std::ifstream(file).read(contents.data(), std::ssize(contents));
  return contents;
}

}  // namespace

fs::path Disk::Mount() {
  const Image image = Current();
  replacement_.reset();
  folder_ = root_ / std::to_string(mounts_++);
  mounted_[folder_] = this;
  fs::create_directories(folder_);
  for (const auto& [name, contents] : image) {
    fs::create_directories((folder_ / name).parent_path());
    std::ofstream(folder_ / name) << contents;
  }
  return folder_;
}

void Disk::Sync(const fs::path& path) {
  const auto mount = std::make_reverse_iterator(mounted_.upper_bound(path));
  if (mount == mounted_.rend() || !path.native().starts_with(mount->first.native())) return;
  Disk& disk = *mount->second;
  const fs::path name = path.lexically_relative(disk.folder_);
  const fs::file_status status = fs::status(path);
  if (fs::is_regular_file(status)) disk.synced_[name] = Contents(path);
  if (!fs::is_directory(status)) return;
  std::erase_if(disk.listed_, [&](const fs::path& file) { return file.parent_path() == name; });
  for (const fs::directory_entry& file : fs::directory_iterator(path)) {
    if (file.is_regular_file()) disk.listed_.insert(file.path().lexically_relative(disk.folder_));
  }
}

void Disk::LoseUnsyncedWrites() {
  Image durable;
  for (const fs::path& name : listed_) durable[name] = synced_[name];
  Replace(std::move(durable));
}

Disk::Image Disk::Current() const {
  if (replacement_) return *replacement_;
  Image image;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder_)) {
    if (file.is_regular_file()) image[file.path().lexically_relative(folder_)] = Contents(file);
  }
  return image;
}

void Disk::Replace(Image image) {
  listed_.clear();
  for (const auto& [name, contents] : image) listed_.insert(name);
  replacement_ = synced_ = std::move(image);
}

}  // namespace tine::simulation
