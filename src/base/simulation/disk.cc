#include "base/simulation/disk.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/write_seal.h"

namespace tine::simulation {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageBytes = 4096;

std::string Contents(const fs::path& file) {
  std::string contents(fs::file_size(file), '\0');
  std::ifstream(file).read(contents.data(), std::ssize(contents));
  return contents;
}

// 0 if there is no such file.
ino_t InodeOf(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

void Flip(std::string& contents, std::size_t bit) {
  if (bit / 8 < contents.size()) contents[bit / 8] = static_cast<char>(contents[bit / 8] ^ (1 << bit % 8));
}

}  // namespace

fs::path Disk::Mount() {
  const Files current = Current();
  const fs::path last = std::exchange(folder_, root_ / std::to_string(mounts_++));
  mounted_.erase(last);
  mounted_[folder_] = this;
  WriteOut(current, folder_);
  const auto last_files = std::exchange(synced_files_, {});
  const auto last_folders = std::exchange(synced_folders_, {});
  const auto last_dropped = std::exchange(dropped_pages_, {});
  if (std::exchange(replacement_, std::nullopt)) {
    for (const auto& [name, contents] : current) {
      const fs::path path = folder_ / name;
      synced_folders_[InodeOf(path.parent_path())][name.filename()] = InodeOf(path);
      synced_files_[InodeOf(path)] = contents;
    }
    return folder_;
  }
  // Only the process has died. A file keeps what was synced of it, even under a name that has not been.
  std::map<ino_t, ino_t> inodes;
  for (const auto& [name, contents] : current) inodes[InodeOf(last / name)] = InodeOf(folder_ / name);
  ino_t unused_inode = -1;
  const auto carry_listing = [&](const fs::path& folder) {
    const auto listing = last_folders.find(InodeOf(folder));
    if (listing == last_folders.end()) return;
    for (const auto& [name, inode] : listing->second) {
      const ino_t now = inodes.try_emplace(inode, unused_inode--).first->second;
      synced_folders_[InodeOf(folder_ / folder.lexically_relative(last))][name] = now;
    }
  };
  if (!fs::exists(last)) return folder_;
  carry_listing(last);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(last)) {
    if (entry.is_directory()) carry_listing(entry);
  }
  for (const auto& [before, now] : inodes) {
    if (last_files.contains(before)) synced_files_[now] = last_files.at(before);
    if (last_dropped.contains(before)) dropped_pages_[now] = last_dropped.at(before);
  }
  return folder_;
}

void Disk::WriteOut(const Files& files, const fs::path& folder) {
  fs::create_directories(folder);
  for (const auto& [name, contents] : files) {
    fs::create_directories((folder / name).parent_path());
    std::ofstream(folder / name) << contents;
    SealFile(folder / name);  // So that rot outlasts a restart unnoticed, as it does beneath a file system.
  }
}

Disk* Disk::Holding(const fs::path& path) {
  const auto mount = std::make_reverse_iterator(mounted_.upper_bound(path));
  return mount != mounted_.rend() && path.native().starts_with(mount->first.native()) ? mount->second : nullptr;
}

std::optional<std::uint64_t> Disk::FreeBytesAt(const fs::path& path) {
  const Disk* disk = Holding(path);
  return disk != nullptr ? disk->free_bytes_ : std::nullopt;
}

bool Disk::RefusesWrite(int fd, std::size_t end) {
  if (std::ranges::none_of(mounted_, [](const auto& mount) { return mount.second->free_bytes_ == 0; })) return false;
  struct stat status {};
  std::error_code unknown;
  return fstat(fd, &status) == 0 && std::cmp_greater(end, status.st_size) &&
         FreeBytesAt(fs::read_symlink("/proc/self/fd/" + std::to_string(fd), unknown)) == 0;
}

bool Disk::Sync(const fs::path& path) {
  Disk* disk = Holding(path);
  struct stat status{};
  if (disk == nullptr || stat(path.c_str(), &status) != 0) return true;
  if (S_ISREG(status.st_mode)) return disk->SyncFile(status.st_ino, Contents(path));
  if (!S_ISDIR(status.st_mode)) return true;
  Listing& listing = disk->synced_folders_[status.st_ino] = {};
  for (const fs::directory_entry& file : fs::directory_iterator(path)) {
    if (file.is_regular_file()) listing[file.path().filename()] = InodeOf(file);
  }
  return true;
}

bool Disk::SyncFile(ino_t inode, std::string contents) {
  ShowDroppedPages(inode, 0, contents);
  std::string& synced = synced_files_[inode];
  if (!fails_next_sync_ || contents == synced) {
    synced = std::move(contents);
    return true;
  }
  for (std::size_t at = 0; at < contents.size(); at += kPageBytes) {
    if (at >= synced.size() || contents.compare(at, kPageBytes, synced, at, kPageBytes) != 0) {
      dropped_pages_[inode].insert(at / kPageBytes);
    }
  }
  fails_next_sync_ = false;
  ++injuries_;
  return false;
}

void Disk::ShowDroppedPages(ino_t inode, std::size_t offset, std::span<char> bytes) {
  if (!dropped_pages_.contains(inode)) return;
  const std::string& synced = synced_files_[inode];
  for (const std::size_t page : dropped_pages_.at(inode)) {
    const std::size_t end = std::min((page + 1) * kPageBytes, offset + bytes.size());
    for (std::size_t at = std::max(page * kPageBytes, offset); at < end; ++at) {
      bytes[at - offset] = at < synced.size() ? synced[at] : '\0';
    }
  }
}

std::pair<Disk*, ino_t> Disk::WithDroppedPages(int fd) {
  for (const auto& [folder, disk] : mounted_) {
    struct stat status{};
    if (disk->dropped_pages_.empty() || fstat(fd, &status) != 0) continue;
    if (disk->dropped_pages_.contains(status.st_ino)) return {disk, status.st_ino};
  }
  return {};
}

void Disk::OnWritten(int fd, std::size_t offset, std::size_t size) {
  if (const auto [disk, inode] = WithDroppedPages(fd); disk != nullptr) {
    std::erase_if(disk->dropped_pages_.at(inode),
                  [&](std::size_t page) { return page >= offset / kPageBytes && page * kPageBytes < offset + size; });
  }
}

void Disk::OnRead(int fd, std::size_t offset, std::span<char> bytes) {
  const auto [disk, inode] = WithDroppedPages(fd);
  if (disk == nullptr || (fcntl(fd, F_GETFL) & (O_DIRECT | kPastCacheFlag)) == 0) return;
  disk->ShowDroppedPages(inode, offset, bytes);
}

Disk::Files Disk::Current() const {
  if (replacement_) return *replacement_;
  Files files;
  if (!fs::exists(folder_)) return files;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder_)) {
    if (file.is_regular_file()) files[file.path().lexically_relative(folder_)] = Contents(file);
  }
  return files;
}

Disk::Files Disk::Durable() const {
  if (replacement_) return *replacement_;
  Files files;
  if (fs::exists(folder_)) AddDurable(folder_, files);
  return files;
}

// Folders themselves are taken to be durable as soon as they are made, moved or removed.
void Disk::AddDurable(const fs::path& folder, Files& files) const {
  if (const auto listing = synced_folders_.find(InodeOf(folder)); listing != synced_folders_.end()) {
    for (const auto& [name, inode] : listing->second) {
      const auto synced = synced_files_.find(inode);
      files[(folder / name).lexically_relative(folder_)] = synced != synced_files_.end() ? synced->second : "";
    }
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.is_directory()) AddDurable(entry, files);
  }
}

void Disk::FlipBit(const fs::path& file, std::size_t bit) {
  ++injuries_;
  if (replacement_) return Flip(replacement_->at(file), bit);
  std::string contents = Contents(folder_ / file);
  Flip(contents, bit);
  std::fstream(folder_ / file, std::ios::in | std::ios::out) << contents;
  if (const auto synced = synced_files_.find(InodeOf(folder_ / file)); synced != synced_files_.end()) {
    Flip(synced->second, bit);
  }
}

void Disk::Erase(const fs::path& path) {
  ++injuries_;
  if (path.empty()) model_state_.reset();
  if (replacement_) {
    std::erase_if(*replacement_, [&](const auto& file) { return file.first.native().starts_with(path.native()); });
    return;
  }
  fs::remove_all(folder_ / path);
  synced_folders_[InodeOf((folder_ / path).parent_path())].erase(path.filename());
}

void Disk::RollBack() {
  replacement_ = old_files_;
  model_state_ = old_model_state_;
}

void Disk::Empty() {
  ++times_emptied_;
  replacement_ = Files();
  model_state_.reset();
}

void Disk::TakeCopy() {
  old_files_ = Current();
  old_model_state_ = model_state_;
}

}  // namespace tine::simulation
