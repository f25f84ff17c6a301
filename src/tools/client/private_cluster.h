#pragma once

#include <memory>
#include <thread>

#include "cluster/config/local_cluster.h"
#include "tools/client/host_file.h"
#include "tools/client/run_service.h"

namespace tine {

// A local cluster for one `tine run --nodes N`, in TINE_HOME's nodes_folder(). Its nodes end when this is destroyed, or
// with the thread that started it, however that ends.
class PrivateCluster {
 public:
  static Result<std::unique_ptr<PrivateCluster>> Start(const std::filesystem::path& home_folder,
                                                       LocalClusterOptions options);
  ~PrivateCluster();

  RunService& service() { return *service_; }
  // Enters the run that has just been submitted in TINE_HOME, which has its spec's files. Other commands then find it,
  // and can cancel it; and until it is kept, the nodes' disks outlast this.
  Result<> Announce(RunId run, const RunSpec& spec);
  // Copies a finished run into TINE_HOME, and returns the copy. It is not acknowledged, since the replicas go with the
  // cluster.
  Result<Manifest> Keep(Manifest manifest);

 private:
  explicit PrivateCluster(std::unique_ptr<Home> home);
  void PassOnCancel(RunId run, const std::stop_token& stop) const;

  std::unique_ptr<Home> home_;
  std::filesystem::path folder_;
  std::unique_ptr<RunService> service_;
  std::optional<HostFile> host_file_;
  bool has_only_copy_ = false;
  std::jthread canceller_;
};

}  // namespace tine
