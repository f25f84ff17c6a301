#pragma once

#include <functional>

#include "runs/run/test_request.h"
#include "tools/client/home.h"

namespace tine {

// How a TestRequest reaches the process that hosts a standalone run: as a file in a folder, which the host looks into
// as it polls. The reply is another. See docs/formats/home.md.
class TestRequests {
 public:
  TestRequests(const Home& home, RunId run);

  // kUnavailable if the host ends first, or is silent for long.
  Result<TestReply> Ask(const TestRequest& request, const std::function<bool()>& host_is_alive) const;

  // The host's side.
  void Serve(const std::function<Result<TestReply>(const TestRequest&)>& serve) const;
  void RemoveAll() const;

 private:
  const Home& home_;
  const RunId run_;
  const std::filesystem::path folder_;
};

}  // namespace tine
