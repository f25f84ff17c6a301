// What `tine why` has found, for people and for scripts.
#pragma once

#include "tools/report/json.h"

namespace tine {

// "run 7f3a9c (night 2027-01-09, commit=abc)".
std::string NameRun(const RunSummary& run);

// Whole lines, each after `indent`. They have no more than `most_items` of its signals, and of its changes.
std::string DescribeDiagnosis(const Diagnosis& diagnosis, std::string_view indent, std::size_t most_items);
Json DiagnosisJson(const Diagnosis& diagnosis);

// Null if the run keeps none about that task.
const Diagnosis* DiagnosisFor(const RunSummary& run, const TaskId& task);

}  // namespace tine
