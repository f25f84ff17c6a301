// What a client asks the lead of an open run about one test.
#pragma once

#include "tools/client/cluster_link.h"

namespace tine {

// See RunService::FetchTestLogs. `find` looks the run up afresh.
Result<std::optional<TestLogs>> FetchLogsFromLead(ClusterLink& link, const RunEntry& run, std::uint32_t number,
                                                  const std::function<Result<RunEntry>()>& find);

// See RunService::AskOfTest.
Result<TestReply> AskLeadOfTest(ClusterLink& link, const RunEntry& run, const TestRequest& request);

}  // namespace tine
