#pragma once

#include "execute/task/host.h"

namespace tine {

// For tests of what never forks, joins or fetches through its host.
class IdleHost : public TaskHost {
 public:
  Result<Blob> Get(const Ref& /*ref*/) override { std::abort(); }
  Result<> Fork(std::shared_ptr<const ForkSpec> /*fork*/) override { std::abort(); }
  Result<Siblings> Await(const Join& /*join*/) override { std::abort(); }
  Result<> Grant(std::uint32_t /*first_child*/, std::uint32_t /*index*/, Range /*grant*/) override { std::abort(); }
  void Abandon(std::uint32_t /*first_child*/) override {}
  TaskLog& log() override { std::abort(); }
  void Publish(Transcript /*addition*/) override {}
};

}  // namespace tine
