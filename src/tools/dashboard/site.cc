#include "tools/dashboard/site.h"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/split.hpp>
#include <filesystem>
#include <thread>

#include "runs/run/run_id.h"
#include "tools/dashboard/history_view.h"
#include "tools/dashboard/run_views.h"
#include "tools/report/morning.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::pair<std::string_view, std::string_view> kPageFiles[] = {
#include "page_files.inc"
};

std::unexpected<Error> NoSuchPage() { return Fail(ErrorKind::kNotFound, "there is no such page"); }

HttpResponse PageFile(std::string_view name) {
  const std::map<std::string, std::string> types = {
      {".html", "text/html"}, {".css", "text/css"}, {".js", "text/javascript"}, {".svg", "image/svg+xml"}};
  for (const auto& [known, text] : kPageFiles) {
    if (known != name) continue;
    return {.content_type = types.at(std::filesystem::path(name).extension()) + "; charset=utf-8", .body{text}};
  }
  return HttpResponse::For(NoSuchPage().error());
}

Json NodeJson(const SurveyedNode& node) {
  Json json = {{"id", ToString(node.id)},
               {"state", node.load   ? "up"
                         : node.live ? "unresponsive"
                                     : "down"},
               {"draining", node.draining}};
  if (const std::optional<NodeLoad>& load = node.load) {
    json.update({{"host", load->host},
                 {"slots", load->work.slots},
                 {"busy_slots", load->work.busy_slots},
                 {"attempts", load->work.attempts},
                 {"runs_led", load->runs_led},
                 {"runs_queued", load->runs_queued},
                 {"memory_budget_bytes", load->memory_budget_bytes},
                 {"resident_bytes", load->resident_bytes},
                 {"free_disk_bytes", load->free_disk_bytes}});
  }
  return json;
}

Result<Json> TaskNamed(RunService& service, RunId run, const std::string& name_in_hex) try {
  const Manifest manifest = TRY(service.Describe(run));
  return TRY(FindTask(manifest, *TRY(service.OpenBlobs(manifest)), boost::algorithm::unhex(name_in_hex))).ToString();
} catch (const boost::algorithm::hex_decode_error&) {
  return NoSuchPage();
}

Result<Json> AboutRun(std::span<const std::string> words, RunService& service) {
  const std::optional<RunId> run = ParseRunId(words[1]);
  if (!run) return NoSuchRun(words[1]);
  if (words[0] == "run" && words.size() == 2) return RunView(service, *run);
  if (words[0] == "history" && words.size() == 2) return HistoryView(service, *run, std::nullopt);
  if (words[0] == "wave") {
    TRY(service.Describe(*run));
    return Json{{"state", "failed"}, {"message", "only `tine dashboard`, from release 0.5.0 on, makes one"}};
  }
  if (words.size() != 3) return NoSuchPage();
  if (words[0] == "steps" || words[0] == "failed-steps") {
    return StepsView(service, *run, words[0] != "steps", std::strtoull(words[2].c_str(), nullptr, 10));
  }
  if (words[0] == "task") return TaskNamed(service, *run, words[2]);
  const std::optional<TaskId> task = TaskId::Parse(words[2]);
  if (words[0] == "history" && task) return HistoryView(service, *run, task);
  if (words[0] == "verbs" && task) return VerbsView(service, *run, *task);
  if (words[0] == "test" && task) return TestView(service, *run, *task);
  return words[0] == "text" && task ? TextView(service, *run, *task) : NoSuchPage();
}

}  // namespace

template <class T>
Result<T> Site::Shared<T>::Get(const std::function<Result<T>()>& make) {
  const std::lock_guard lock(mutex_);
  if (Passed(stale_)) {
    const Deadline start = After(0s);
    value_ = TRY(make());
    stale_ = After(std::clamp<Deadline::duration>(9 * (After(0s) - start), 500ms, 15s));
  }
  return value_;
}

template <class T>
Result<T> Site::Shared<T>::GetCurrent(const std::function<Result<T>()>& make) {
  const Deadline asked = After(0s);
  const std::lock_guard lock(mutex_);
  if (begun_ > asked) return value_;
  std::this_thread::sleep_until(stale_);
  const Deadline start = After(0s);
  value_ = TRY(make());
  begun_ = start;
  stale_ = After(std::min<Deadline::duration>(9 * (After(0s) - start), 2s));
  return value_;
}

HttpResponse Site::Get(std::string_view path, const Viewer& viewer, RunService& service) {
  constexpr std::string_view kApi = "/api/";
  if (!path.starts_with(kApi)) return PageFile(path.size() > 1 ? path.substr(1) : "index.html");
  std::vector<std::string> words;
  boost::split(words, path.substr(kApi.size()), [](char c) { return c == '/'; });
  const Result<Json> json = Api(words, viewer, service);
  return json ? HttpResponse{.content_type = "application/json", .body = Dump(*json)} : HttpResponse::For(json.error());
}

Result<Json> Site::Api(std::span<const std::string> words, const Viewer& viewer, RunService& service) {
  if (words[0] == "viewer") return Json{{"user", viewer.user}, {"server", viewer.server}};
  if (words[0] == "nodes") return Nodes(service);
  if (words.size() < 2) return NoSuchPage();
  if (words[0] == "night") return Night(words[1], service);
  const std::lock_guard lock(one_run_at_a_time_);
  return AboutRun(words, service);
}

Result<Json> Site::Night(std::string_view age, RunService& service) {
  const RunFilter filter{TRY(ParseSince(age))};
  const std::chrono::milliseconds week_ago = TRY(ParseSince("8d"));
  const bool is_recent = filter.since > week_ago + std::chrono::hours(1);
  const auto list = [&]() -> Result<std::vector<RunSummary>> {
    return is_recent ? TRY(service.ListSome({.since = week_ago})).runs : service.List();
  };
  // An older list might call a run that has been acknowledged running.
  const std::vector<RunSummary> runs = filter.Apply(TRY((is_recent ? last_weeks_runs_ : runs_).GetCurrent(list)));
  Json groups = Json::array();
  for (const FailureGroup& group : GroupFailures(runs)) {
    Json& ids = groups.emplace_back(Json::array());
    for (const RunSummary& run : group.runs) ids.push_back(ToString(run.id));
  }
  Json ended = tests_.View(service, runs);
  Json running = tests_.ViewRunning(service, runs);
  ShareKeys(ended, running);
  return Json{{"runs", RunsJson(runs)},
              {"groups", std::move(groups)},
              {"tests", std::move(ended)},
              {"running", std::move(running)}};
}

Result<Json> Site::Nodes(RunService& service) {
  Json list = Json::array();
  for (const SurveyedNode& node : TRY(nodes_.Get([&] { return service.ListNodes(); }))) list.push_back(NodeJson(node));
  return list;
}

}  // namespace tine
