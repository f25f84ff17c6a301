#pragma once

#include <atomic>
#include <chrono>
#include <memory>

namespace tine {

// By how much a node stretches every wait after which it would blame somebody or try again. It is 1 while the node is
// well. The node's health monitor sets it: see cluster/health/strain.h. Copies share one value. Thread-safe.
class TimeoutScale {
 public:
  double factor() const { return *factor_; }
  void Set(double factor) const { *factor_ = factor; }

  std::chrono::milliseconds operator()(std::chrono::nanoseconds timeout) const {
    return std::chrono::ceil<std::chrono::milliseconds>(timeout * factor());
  }

 private:
  std::shared_ptr<std::atomic<double>> factor_ = std::make_shared<std::atomic<double>>(1);
};

}  // namespace tine
