#include "cluster/node/digester.h"

#include "cluster/node/dispatch.h"
#include "runs/run/run_id.h"

namespace tine {

void Digester::Serve(const DigestRun& request, Respond<DigestRun> respond) {
  if (!make_) return respond(Fail(ErrorKind::kNotFound, "this node makes no digests"));
  RespondFrom(workers_, std::move(respond), [this, request]() -> Result<Bytes> {
    // It may have yet to hear that it leads the run.
    if (const Result<RunEntry> own = FindOwn(request); !own) {
      return Fail(ErrorKind::kUnavailable, "{}", own.error().message);
    }
    return make_(request.run, [&](ByteView asked) { return Answer(request, asked); });
  });
}

Result<RunEntry> Digester::FindOwn(const DigestRun& request) const {
  RunEntry entry = request.is_settled ? TRY(catalog_.holdings.Find(request.run)).entry
                                      : TRY(leads_.Find(request.run))->known().entry;
  if (entry.stage == (request.is_settled ? RunStage::kSettled : RunStage::kOpen)) return entry;
  return Fail(ErrorKind::kNotFound, "run {} has just ended", ToString(request.run));
}

// From where its results would go now, which is mostly where they are.
Result<RunEntry> Digester::FindSettled(RunId run) const {
  for (const NodeId holder : NodesOf(Place(*catalog_.peers.view(), KeyOf(run)))) {
    if (Result<RunEntry> entry = Errand(catalog_.peers).Ask(holder, RecallRun{.run = run})) return entry;
  }
  return NoSuchRun(ToString(run));
}

// A digest lists earlier runs only to guess the time that is left. When a night begins, or the power returns, a
// thousand leads would all dial the keepers of the indexes for that, who would then answer nobody for seconds.
bool Digester::IsItsTurnToList() {
  constexpr std::uint32_t kNodesAtOnce = 64;
  constexpr std::chrono::seconds kTurn{8};
  Deadline never_asked = Deadline::max();
  lists_from_.compare_exchange_strong(never_asked,
                                      After(kTurn * (std::to_underlying(catalog_.peers.self()) / kNodesAtOnce)));
  return Passed(lists_from_);
}

Bytes Digester::Answer(const DigestRun& digest, ByteView request) {
  Result<UserRequest> any = DecodeRequest<UserRequest>(request);
  if (!any) return EncodeError(any.error());
  if (const auto* find = std::get_if<FindRun>(&*any)) {
    if (find->run == digest.run) return EncodeReply(FindOwn(digest));
    if (const Result<RunEntry> entry = FindSettled(find->run)) return EncodeReply(entry);
  }
  if (auto* list = std::get_if<ListRunsFrom>(&*any)) {
    if (!IsItsTurnToList()) return EncodeError({ErrorKind::kUnavailable, "it is not yet this node's turn"});
    list->is_follow_up = true;
  }

  struct Reply {
    Mutex mutex;
    std::condition_variable_any has_come;
    std::optional<Bytes> bytes GUARDED_BY(mutex);
  };
  const auto reply = std::make_shared<Reply>();
  const auto take = [reply](Bytes bytes) {
    const MutexLock lock(reply->mutex);
    reply->bytes = std::move(bytes);
    reply->has_come.notify_one();
  };
  users_.Handle({.user = {.name = kAdministrator}, .bytes = EncodeRequest(*any), .reply = take, .connected = [] {
                   return true;
                 }});
  const MutexLock lock(reply->mutex);
  reply->has_come.wait(reply->mutex, [&]() REQUIRES(reply->mutex) { return reply->bytes.has_value(); });
  return *std::move(reply->bytes);
}

}  // namespace tine
