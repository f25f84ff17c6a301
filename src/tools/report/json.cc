#include "tools/report/json.h"

#include <fmt/chrono.h>

#include "runs/run/run_id.h"
#include "tools/report/diagnosis_text.h"
#include "tools/report/morning.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_groups.h"
#include "tools/report/timeouts.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

Json HashJson(const std::optional<Hash>& hash) { return hash ? Json(hash->Hex()) : Json(); }

Json ConflictJson(const Conflict& conflict) {
  Json json = {{"task", conflict.task.ToString()}, {"other", conflict.other.ToString()}};
  if (conflict.file.empty()) {
    json["address"] = fmt::format("{:#x}", conflict.address);
    json["symbol"] = conflict.symbol;
    if (!conflict.explanation.empty()) json["explanation"] = conflict.explanation;
    if (!conflict.freed_by.empty()) {
      json["freed"] = {{"address", fmt::format("{:#x}", conflict.freed.begin)}, {"bytes", conflict.freed.size()}};
      for (const TaskId& task : conflict.freed_by) json["freed"]["by"].push_back(task.ToString());
    }
  } else {
    json["file"] = conflict.file;
  }
  return json;
}

Json TextOrNull(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json FindingJson(const Finding& finding) {
  return {{"kind", NameOf(finding.kind)},
          {"part", TextOrNull(std::string(NameOf(finding.part)))},
          {"text", finding.Sentence()},
          {"file", TextOrNull(finding.file)},
          {"line", finding.line == 0 ? Json() : Json(finding.line)},
          {"waived", finding.waiver.has_value()}};
}

Json CauseJson(const RunSummary& run) {
  const TaskId& task = run.gist.cause->task;
  const std::string reason = WholeLetters(run.gist.cause->reason);
  const Commands commands = CommandsFor(run);
  return {{"task", task.empty() ? Json() : Json(task.ToString())},
          {"reason", reason},
          {"signature", SignatureOf(reason)},
          {"replay", TextOrNull(commands.replay)},
          {"debug", TextOrNull(commands.debug)}};
}

}  // namespace

std::string Dump(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

Json ResultJson(const Manifest& manifest) {
  const RunRecord& record = manifest.record;
  const bool is_answer = IsAnswer(record.status);
  const auto names_of = [](std::span<const NodeId> nodes) {
    Json names = Json::array();
    for (const NodeId node : nodes) names.push_back(ToString(node));
    return names;
  };
  Json warnings = Json::array();
  for (const Warning& warning : record.warnings) {
    warnings.push_back({{"task", warning.task.ToString()}, {"text", warning.text}});
  }
  return {{"run", ToString(manifest.id)},
          {"name", manifest.spec.name},
          {"labels", manifest.spec.labels},
          {"seed", manifest.spec.job.seed},
          {"status", ToString(record.status)},
          {"exit_code", is_answer ? Json(record.exit_code) : Json()},
          {"output_hash", HashJson(record.output_hash)},
          {"steps", record.step_count},
          {"steps_hash", HashJson(record.steps_hash)},
          {"conflict", record.conflict ? ConflictJson(*record.conflict) : Json()},
          {"failure", record.status == RunStatus::kFailed ? Json{{"task", "0"}, {"reason", record.reason}} : Json()},
          {"first_error", record.gist().cause ? CauseJson(manifest.Summary()) : Json()},
          {"reason", is_answer ? Json() : Json(record.reason)},
          {"warnings", warnings},
          {"acknowledged", manifest.acknowledged},
          {"verified", is_answer && manifest.spec.verify},
          {"replicas", names_of(manifest.replicas)},
          {"input_replicas", names_of(manifest.input_replicas)},
          {"stats",
           {{"wall_seconds", record.stats.wall_time / Seconds(1)},
            {"task_cpu_seconds", record.stats.task_cpu_time / Seconds(1)},
            {"tasks", record.stats.tasks},
            {"attempts", record.stats.attempts},
            {"trail_bytes", manifest.trail.size_bytes()}}}};
}

Json RunJson(const RunSummary& run) {
  Json diagnoses = Json::array();
  std::ranges::transform(run.diagnoses, std::back_inserter(diagnoses), DiagnosisJson);
  return {{"run", ToString(run.id)},
          {"name", run.name},
          {"user", run.user},
          {"night", TextOrNull(run.night)},
          {"labels", run.labels},
          {"priority", run.priority},
          {"submitted", fmt::format("{:%FT%TZ}", fmt::gmtime(run.submit_time / 1s))},
          {"status", ToString(run.status)},
          {"acknowledged", run.acknowledged},
          {"tasks", run.gist.tasks},
          {"failed_tasks", run.gist.failed_tasks},
          {"wall_seconds", run.gist.wall_time / Seconds(1)},
          {"first_error", run.gist.cause ? CauseJson(run) : Json()},
          {"why", std::move(diagnoses)}};
}

Json RunsJson(std::span<const RunSummary> runs) {
  Signatures signatures;
  for (const RunSummary& run : runs) {
    if (run.gist.cause) signatures.Add(WholeLetters(run.gist.cause->reason));
  }
  Json list = Json::array();
  for (const RunSummary& run : runs) {
    Json& json = list.emplace_back(RunJson(run));
    if (run.gist.cause) json["first_error"]["signature"] = signatures.Of(WholeLetters(run.gist.cause->reason));
  }
  return list;
}

Json TestJson(const TestCase& test) {
  Json json = {{"name", test.label()},
               {"task", test.task.ToString()},
               {"seed", test.seed ? Json(*test.seed) : Json()},
               {"verdict", ToString(test.verdict())},
               {"reason", TextOrNull(test.reason())},
               {"cpu_seconds", test.cpu_time ? Json(*test.cpu_time / Seconds(1)) : Json()}};
  for (const Finding& finding : FindingsOf(test)) {
    if (!finding.text.empty()) json["findings"].push_back(FindingJson(finding));
  }
  if (test.waived) json["waiver"] = test.waived->reason;
  if (!test.unneeded_waiver.empty()) json["unneeded_waiver"] = test.unneeded_waiver;
  if (const auto time = SimulatedTimeOf(test)) json["simulated_time"] = *time;
  if (test.is_repeat) json["repeat"] = true;
  return json;
}

Json MorningTestJson(const TestCase& test, const Signatures& signatures) {
  Json json = TestJson(test);
  json["signature"] = test.failure ? Json(signatures.Of(FirstErrorOf(test))) : Json();
  json["new"] = test.novelty == Novelty::kUnknown ? Json() : Json(test.is_new());
  return json;
}

Json StepJson(std::uint64_t number, const Step& step) {
  Json json = {{"step", number}, {"task", step.task.ToString()}, {"digest", step.digest.Hex()}};
  if (step.failure) json["failure"] = *step.failure;
  return json;
}

Json BlameJson(const Blame& blame) {
  return {{"step", blame.step}, {"task", blame.task.ToString()}, {"effect", ToString(blame.effect)}};
}

std::string AsValidUtf8(const std::string& text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return text;
  return Json::parse(Dump(text));
}

}  // namespace tine
