#include "cluster/node/disk_watcher.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/small_file.h"
#include "base/wakeup.h"
#include "net/deadline.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kCheckInterval = 1s;
// Whatever is happening to the folder has this long to finish. It is also how often a dead disk is tried.
constexpr std::chrono::seconds kFirstPause = 2s;
// Each return makes repair prove all of the node's copies, so a disk that keeps failing stays out for ever longer.
constexpr std::chrono::seconds kLongestPause = 10min;
constexpr int kSoundTimePerPause = 4;

}  // namespace

DiskWatcher::DiskWatcher(Vault& vault, std::vector<std::filesystem::path> other_folders, etcd::Membership& membership)
    : vault_(vault),
      other_folders_(std::move(other_folders)),
      membership_(membership),
      thread_(std::bind_front(&DiskWatcher::Run, this)) {}

void DiskWatcher::Run(const std::stop_token& stop) {
  std::chrono::seconds pause = kFirstPause;
  Deadline on_probation_until;
  while (Sleep(kCheckInterval, stop)) {
    const Result<> sound = Check();
    if (sound) continue;
    membership_.Suspend();
    ++failures_;
    spdlog::error("the vault has failed ({}); its copies no longer count; check the disk", sound.error().message);
    pause = Passed(on_probation_until) ? kFirstPause : std::min(2 * pause, kLongestPause);
    if (!Sleep(pause, stop)) return;

    std::string last_obstacle;
    Result<std::string> recovered;
    while (!(recovered = Recover(stop))) {
      if (std::exchange(last_obstacle, recovered.error().message).empty()) {
        spdlog::error("cannot start a fresh vault, and will keep trying: {}", last_obstacle);
      }
      if (!Sleep(kFirstPause, stop)) return;
    }
    spdlog::warn("started a fresh vault, and {}", *recovered);
    membership_.Resume();
    on_probation_until = After(kSoundTimePerPause * pause + 20s);
  }
}

Result<> DiskWatcher::Check() {
  for (const std::filesystem::path& folder : other_folders_) {
    if (access(folder.c_str(), W_OK) != 0) vault_.MarkFailed(FailWithErrno(folder.native()).error().message);
  }
  std::ignore = vault_.Check();  // Being short of descriptors, say, is an error but no failure.
  return vault_.state();
}

Result<std::string> DiskWatcher::Recover(const std::stop_token& stop) {
  for (const std::filesystem::path& folder : other_folders_) {
    TRY(MakePrivateFolder(folder));
    if (access(folder.c_str(), W_OK) != 0) return FailWithErrno(folder.native());
  }
  return vault_.Recover(stop);
}

}  // namespace tine
