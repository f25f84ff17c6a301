#pragma once

#include "base/error.h"
#include "simulation/threads.h"

namespace tine::simulation {

// Has `serve` called at `to`, with a function by which to reply, and makes the current thread wait for that reply.
template <class T>
Result<T> RoundTrip(Threads& threads, NodeId to, Duration limit, const auto& serve) {
  World& world = threads.world();
  const NodeId from = threads.current()->node;
  const auto reply = std::make_shared<std::optional<Result<T>>>();
  world.Transmit(from, to, [=, &threads, &world] {
    serve([=, &threads, &world](Result<T> result) {
      world.Transmit(to, from, [=, &threads] {
        if (!*reply) *reply = result;
        threads.Wake(reply.get());
      });
    });
  });
  threads.Await(reply.get(), limit);
  return reply->value_or(Fail(ErrorKind::kUnavailable, "{} does not answer", ToString(to)));
}

}  // namespace tine::simulation
