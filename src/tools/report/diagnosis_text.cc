#include "tools/report/diagnosis_text.h"

#include <fmt/ranges.h>

#include <ranges>

#include "runs/run/run_id.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_text.h"

namespace tine {

std::string NameRun(const RunSummary& run) {
  std::vector<std::string> notes;
  if (!run.night.empty()) notes.push_back("night " + run.night);
  if (!run.labels.empty()) notes.push_back(DescribeLabels(run.labels));
  const std::string name = "run " + ToString(run.id);
  return notes.empty() ? name : fmt::format("{} ({})", name, fmt::join(notes, ", "));
}

std::string DescribeDiagnosis(const Diagnosis& diagnosis, std::string_view indent, std::size_t most_items) {
  std::string text;
  const auto add = [&](const std::string& line) { text += fmt::format("{}{}\n", indent, OneLine(line)); };
  const auto add_rest = [&](std::size_t kept, std::uint64_t count) {
    if (const std::size_t shown = std::min(kept, most_items); count > shown)
      add(fmt::format("  and {} more", count - shown));
  };
  add(diagnosis.summary);
  if (!diagnosis.changes.empty()) add("The two differ in:");
  for (const std::string& change : diagnosis.changes | std::views::take(most_items)) add("  " + change);
  add_rest(diagnosis.changes.size(), diagnosis.change_count);
  if (diagnosis.time) {
    add(fmt::format(
        "The two part at time {}, in {} (passing | failing):", *diagnosis.time,
        diagnosis.signal_count == 1 ? "1 signal" : fmt::format("{} signals, drivers first", diagnosis.signal_count)));
  }
  for (const auto& [name, good_value, bad_value, lines] : diagnosis.signals | std::views::take(most_items))
    add(fmt::format("  {}  {} | {}{}{}", name, good_value, bad_value, lines.empty() ? "" : "  assigned at ", lines));
  add_rest(diagnosis.signals.size(), diagnosis.signal_count);
  for (const std::string& note : diagnosis.notes) add("Note: " + note);
  return text;
}

Json DiagnosisJson(const Diagnosis& diagnosis) {
  constexpr std::array kCauses = {"unknown", "program", "inputs", "old_bug"};
  Json suspects = Json::array();
  for (const RunId run : diagnosis.suspects) suspects.push_back(ToString(run));
  Json signals = Json::array();
  for (const auto& [name, good_value, bad_value, lines] : diagnosis.signals)
    signals.push_back({{"name", name}, {"good", good_value}, {"bad", bad_value}, {"lines", lines}});
  return {{"task", diagnosis.task.ToString()},
          {"name", diagnosis.name},
          {"error", diagnosis.error},
          {"cause", kCauses.at(std::to_underlying(diagnosis.kind))},
          {"summary", diagnosis.summary},
          {"last_good", diagnosis.last_good ? Json(ToString(*diagnosis.last_good)) : Json()},
          {"first_bad", suspects.size() == 1 ? suspects.front() : Json()},
          {"labels", diagnosis.labels},
          {"suspects", suspects},
          {"time", diagnosis.time ? Json(*diagnosis.time) : Json()},
          {"signals", std::move(signals)},
          {"signal_count", diagnosis.signal_count},
          {"changes", diagnosis.changes},
          {"change_count", diagnosis.change_count},
          {"notes", diagnosis.notes},
          {"by", diagnosis.user.empty() ? Json() : Json(diagnosis.user)}};
}

const Diagnosis* DiagnosisFor(const TestGroup& group) {
  const Diagnosis* best = nullptr;
  for (const auto& [run, test] : group.members) {
    const Diagnosis* its = DiagnosisFor(*run, test->task);
    if (its != nullptr && its->kind != Diagnosis::Kind::kUnknown) return its;
    if (best == nullptr) best = its;
  }
  return best;
}

const Diagnosis* DiagnosisFor(const RunSummary& run, const TaskId& task) {
  const auto best = std::ranges::max_element(
      run.diagnoses, {}, [&](const Diagnosis& one) { return std::pair(one.task == task, one.is_known()); });
  return best == run.diagnoses.end() || best->task != task ? nullptr : &*best;
}

}  // namespace tine
