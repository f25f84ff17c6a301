// What `tine why` has found, for people and for scripts.
#pragma once

#include "tools/report/json.h"
#include "tools/report/test_groups.h"

namespace tine {

// "run 7f3a9c (night 2027-01-09, commit=abc)".
std::string NameRun(const RunSummary& run);

// Whole lines, each after `indent`. They have no more than `most_items` of its signals, and of its changes.
std::string DescribeDiagnosis(const Diagnosis& diagnosis, std::string_view indent, std::size_t most_items);
Json DiagnosisJson(const Diagnosis& diagnosis);

// The first with a known cause, or else any. Null if the run keeps none about that task.
const Diagnosis* DiagnosisFor(const RunSummary& run, const TaskId& task);
// That of its first member with a known cause, or else with any.
const Diagnosis* DiagnosisFor(const TestGroup& group);

}  // namespace tine
