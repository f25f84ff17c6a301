// From an encoded request and reply to typed ones.
#pragma once

#include <functional>
#include <variant>

#include "base/worker_pool.h"
#include "cluster/catalog/courier.h"

namespace tine {

// Calls `serve(request, respond)` with the alternative that `any` holds.
void Dispatch(auto any, std::function<void(Bytes)> reply, auto serve) {
  std::visit(
      [&]<class Request>(Request& request) {
        serve(std::move(request), Respond<Request>([reply = std::move(reply)](Result<typename Request::Reply> result) {
                reply(EncodeReply(result));
              }));
      },
      any);
}

inline std::unexpected<Error> NodeOverloaded() {
  return Fail(ErrorKind::kUnavailable, "the node is overloaded; try again later");
}

// Responds with what `work` returns, on one of the pool's threads.
template <class Reply>
void RespondFrom(WorkerPool& pool, std::function<void(Result<Reply>)> respond, auto work) {
  if (!pool.Post([respond, work = std::move(work)]() mutable { respond(work()); })) {
    respond(NodeOverloaded());
  }
}

inline Result<Done> AsDone(const Result<>& result) { return result ? Result<Done>() : std::unexpected(result.error()); }

}  // namespace tine
