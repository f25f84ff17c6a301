// What a person is told about a run's tests.
#pragma once

#include "tools/report/test_groups.h"

namespace tine {

// The status of a run that is shown in the same colour.
RunStatus StatusLike(TestVerdict verdict);

// "41 tests: 35 passed, 6 failed".
std::string CountTests(const TestCases& tests);

// "6 failed", "6 failed, 2 new" or "6 failed, with a new error".
std::string CountGroup(const TestGroup& group);

// "  tine replay 7f3a9c --task add-3   # seed 77, new". `whose`, if any, begins the comment.
std::string DescribeMember(const TestGroup::Member& member, std::string_view cluster_flag,
                           const std::string& whose = "");

// "linux for 2 h 5 min, boot-7 for 40 s": the longest few.
std::string NameRunning(const TestCases& tests);

// "about 20 min 5 s left, until 06:10".
std::string DescribeTimeLeft(std::chrono::nanoseconds time);

// "2 unfinished: add-3, add-7". Empty if there are none.
std::string NameUnfinished(const TestCases& tests);

// A line for each waiver's reason: "2 waived, for BUG-12: uart-1, uart-7", or "1 passed that no longer needs ...".
std::vector<std::string> DescribeWaivers(const TestCases& tests);

// "branch=main commit=7f3a9c".
std::string DescribeLabels(const Labels& labels);

// See LiveRun::may_have_gone_back.
std::string WarnOfNewLead(RunId run);

}  // namespace tine
