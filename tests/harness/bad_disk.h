// How bad a node's disk is. The link `disk-delay` in the node's folder says so: "SYNC_MS TRANSFER_MS".
// If there is a link `bad-file` too, only the files whose paths start with its text are bad.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <string>
#include <thread>

enum class DiskCall { kSync, kTransfer };

class BadDisk {
 public:
  explicit BadDisk(const std::string& node_folder)
      : link_(node_folder + "/disk-delay"), bad_file_(node_folder + "/bad-file"), data_(node_folder + "/data") {}

  std::chrono::milliseconds Delay(DiskCall call) const {
    char text[64] = {};
    long sync_ms = 0, transfer_ms = 0;
    if (readlink(link_.c_str(), text, sizeof text - 1) > 0) std::sscanf(text, "%ld %ld", &sync_ms, &transfer_ms);
    return std::chrono::milliseconds(call == DiskCall::kSync ? sync_ms : transfer_ms);
  }

  // Whether the descriptor is of a file on this disk. Most are of memory.
  bool Holds(int descriptor) const {
    char path[4096] = {};
    char bad[4096] = {};
    const std::string start = readlink(bad_file_.c_str(), bad, sizeof bad - 1) > 0 ? bad : data_;
    const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
    return readlink(link.c_str(), path, sizeof path - 1) > 0 && std::string_view(path).starts_with(start);
  }

  // Returns early if the disk is mended meanwhile.
  void Wait(DiskCall call) const {
    const auto began = std::chrono::steady_clock::now();
    while (true) {
      const std::chrono::nanoseconds left = began + Delay(call) - std::chrono::steady_clock::now();
      if (left.count() <= 0) return;
      std::this_thread::sleep_for(std::min<std::chrono::nanoseconds>(left, std::chrono::milliseconds(50)));
    }
  }

 private:
  std::string link_;
  std::string bad_file_;
  std::string data_;
};
