#pragma once

#include "base/error.h"
#include "base/simulation/threads.h"

namespace tine::simulation {

// Has `serve` called at `to`, with a function by which to reply, and makes the current thread wait for that reply. It
// gives up after `limit`; or, if `is_being_served` is given, after the first such period at whose end that is false.
template <class T>
Result<T> RoundTrip(Threads& threads, NodeId to, Line line, Duration limit, const auto& serve,
                    const std::function<bool()>& is_being_served = {}) {
  World& world = threads.world();
  const NodeId from = threads.current()->node;
  const auto reply = std::make_shared<std::optional<Result<T>>>();
  const auto send_back = [=, &threads, &world](Result<T> result) {
    const auto receive = [=, &threads] {
      if (!*reply) *reply = result;
      threads.Wake(reply.get());
    };
    world.Transmit(to, from, receive, line);
  };
  world.Transmit(from, to, [=] { serve(send_back); }, line);
  do threads.Await(reply.get(), limit);
  while (!*reply && is_being_served && is_being_served());
  return reply->value_or(Fail(ErrorKind::kUnavailable, "{} does not answer", ToString(to)));
}

}  // namespace tine::simulation
