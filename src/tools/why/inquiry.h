// Finds the cause of a failed test, by running it with what its job's earlier runs had. See journal/why.md.
#pragma once

#include "tools/why/trials.h"

namespace tine {

struct Explanation {
  TestCase test;
  Diagnosis diagnosis;
  // The diagnosis's last good run, as a change to the failed test.
  std::optional<Variant> passing;
  std::vector<Trial> trials;  // Their runs are gone.
};

// A diagnosis names only what two trials have shown, which differ in that alone. kBadInput unless the test has failed.
Result<Explanation> Explain(RunService& service, RunId run, const std::string& test, const Trials::Options& options);

}  // namespace tine
