// The paths that a forked process uses before its exec. What this runtime learns from them is undone with that
// process's stores, so its parent uses each of them again. See spawn_calls.cc.
#pragma once

#include <array>
#include <climits>

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/system_call.h"

namespace tine::guest {

// It must lie in memory that is not rolled back.
class ForkedPaths {
 public:
  void Clear() { count_ = 0; }
  // In the forked process. Answers an open, and only notes another call that takes a path.
  Answer Note(const SystemCall& call);
  // Just before its exec, so that the parent's opens make those files anew.
  void RemoveNewFiles() const;
  // In the parent. Returns what it has opened, by when the forked process had.
  PrivateMap<Moment, SharedFile> Repeat() const;

 private:
  struct Use {
    Moment opened;  // Moment{} if it was only looked up.
    int flags;
    mode_t mode;
    mode_t mask;
    bool is_new;
    std::array<char, PATH_MAX> path;
  };
  Use* Add(int folder, const char* path);
  long Open(int folder, const char* path, int flags, mode_t mode);

  std::size_t count_;
  std::array<Use, 256> uses_;
};

}  // namespace tine::guest
