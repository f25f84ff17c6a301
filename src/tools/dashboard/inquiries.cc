#include "tools/dashboard/inquiries.h"

#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "tools/report/json.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMostAtOnce = 2;
constexpr const char* kLog = "log";

HttpResponse Answer(const char* state, const std::string& said) {
  return {.content_type = "application/json", .body = Dump({{"state", state}, {"said", said}})};
}

}  // namespace

Inquiries::~Inquiries() {
  for (const auto& [command, inquiry] : started_) inquiry.process.Signal(SIGINT);  // It removes its trials.
  for (const auto& [command, inquiry] : started_) inquiry.process.AwaitEnd(10s);
}

Result<HttpResponse> Inquiries::Get(std::string_view path) {
  const std::size_t slash = path.find('/');
  const std::optional<RunId> run = ParseRunId(path.substr(0, slash));
  const std::optional<TaskId> task = TaskId::Parse(path.substr(slash + 1));
  if (!run || !task || slash == std::string_view::npos) return Fail(ErrorKind::kNotFound, "there is no such test");
  std::vector<std::string> command = command_;
  command.insert(command.end(), {ToString(*run), "--task", task->ToString()});

  const MutexLock lock(mutex_);
  if (!started_.contains(command)) {
    const auto is_going = [](const auto& each) { return !each.second.process.ended(); };
    if (std::ranges::count_if(started_, is_going) >= kMostAtOnce) return Answer("waiting", "");
    std::error_code no_folder;  // ScratchFolder will then say so.
    ScratchFolder folder = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(no_folder)));
    Process process = TRY(Process::Start({.arguments = command, .log = folder.path() / kLog, .own_session = true}));
    started_.emplace(command, Inquiry{std::move(folder), std::move(process)});
  }
  const Inquiry& inquiry = started_.at(command);
  const bool has_ended = inquiry.process.ended();
  const std::string said = TRY(ReadSmallFile(inquiry.folder.path() / kLog));
  if (has_ended) started_.erase(command);
  return Answer(has_ended ? "ended" : "searching", said);
}

}  // namespace tine
