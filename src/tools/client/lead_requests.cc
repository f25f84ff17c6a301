#include "tools/client/lead_requests.h"

#include <thread>

#include "runs/run/run_id.h"

namespace tine {

using namespace std::chrono_literals;

// The lead goes on copying a long text after a request has timed out.
Result<std::optional<TestLogs>> FetchLogsFromLead(ClusterLink& link, const RunEntry& run, std::uint32_t number,
                                                  const std::function<Result<RunEntry>()>& find) {
  constexpr auto kPatience = 20s;
  constexpr auto kPause = 500ms;
  const Epoch epoch = run.epoch;
  RunEntry latest = run;
  for (const Deadline give_up = After(kPatience);;) {
    Result<ShowTest::Reply> logs = link.Ask(latest.lead.node, ShowTest{latest.id, number});
    if (logs || logs.error().kind == ErrorKind::kBadInput) return logs;
    std::this_thread::sleep_for(kPause);
    latest = TRY(find());
    if (latest.stage != RunStage::kOpen || latest.epoch != epoch || Passed(give_up)) {
      return Fail(ErrorKind::kUnavailable, "run {} cannot show that test's text yet ({}); try again",
                  ToString(latest.id), logs.error().message);
    }
  }
}

Result<TestReply> AskLeadOfTest(ClusterLink& link, const RunEntry& run, const TestRequest& request) {
  if (run.level < kLevelOfCommands) {
    return Fail(ErrorKind::kBadInput,
                "run {} is of level {}, at which a test that has not ended cannot be reached; upgrade every node, and "
                "run `tine cluster finish-upgrade`",
                ToString(run.id), std::to_underlying(run.level));
  }
  Result<TestReply> reply = link.Ask(run.lead.node, AskOfTest{run.id, request});
  // That node may just have ceased to lead it.
  if (!reply && reply.error().kind != ErrorKind::kBadInput) reply.error().kind = ErrorKind::kUnavailable;
  return reply;
}

}  // namespace tine
