// A test that earlier rules judged has only its first error. Its saved text still has the others.
#pragma once

#include "execute/task/test_list.h"
#include "tools/client/run_service.h"
#include "tools/report/test_cases.h"

namespace tine {

// Whether it has failed or is waived, and has no findings but its reason.
bool HasOnlyReason(const TestCase& test);

// For the tests of one run that has ended. It changes no verdict.
class SecondJudge {
 public:
  SecondJudge(RunService& service, RunId run) : service_(service), run_(run) {}

  // What today's judge finds in a test that HasOnlyReason. Just its own findings if it is no list's, or its files have
  // gone. The only error is kUnavailable.
  Result<Findings> Judge(const TestCase& test);

 private:
  Result<Findings> JudgeSaved(const TestCase& test);

  RunService& service_;
  const RunId run_;
  // These are read when first needed.
  std::optional<Manifest> manifest_;
  std::shared_ptr<BlobSource> blobs_;
  TestList list_;
};

}  // namespace tine
