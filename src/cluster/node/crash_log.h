// A job that crashes its lead would be led by each node in turn. So a node that crashes notes which runs may be to
// blame, and when it is back it counts that against them. A node that is killed, cut off or without power blames none.
#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "cluster/node/catalog.h"

namespace tine {

// One for the process.
class CrashLog {
 public:
  // While it lives, the run is blamed for a crash of a thread that is working for no run in particular.
  class Suspect {
   public:
    explicit Suspect(RunId run);
    Suspect(const Suspect&) = delete;
    ~Suspect();

   private:
    std::atomic<RunId>* place_ = nullptr;
  };

  // Catches the signals of a crash from now on, and reports what is in `file` as soon as etcd can be reached.
  CrashLog(const Catalog& catalog, std::filesystem::path file);

 private:
  void ReportAll(const std::stop_token& stop);
  Result<> Report(RunId run);

  const Catalog& catalog_;
  const std::filesystem::path file_;
  std::jthread thread_;
};

}  // namespace tine
