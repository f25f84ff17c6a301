#include "tools/dashboard/waveforms.h"

#include <fcntl.h>

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <future>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "base/threads.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"
#include "tools/report/json.h"
#include "tools/signals/wave_reader.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Words = std::vector<std::string>;

constexpr std::size_t kMostBytesOfAnswer = 32 << 20;
constexpr auto kLongestWait = 500ms;  // Of one request.

std::unexpected<Error> NoSuchWaveform() { return Fail(ErrorKind::kNotFound, "there is no such waveform"); }

Words Split(std::string_view text, char between) {
  Words words;
  boost::split(words, text, [&](char each) { return each == between; });
  return words;
}

Result<std::uint64_t> NumberIn(const std::string& word) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  if (error != std::errc() || end != word.data() + word.size()) return NoSuchWaveform();
  return number;
}

// No word of the request reaches the command as it came.
Result<Words> WithArgumentsFor(std::span<const std::string> words, Words command) {
  const std::optional<RunId> run = ParseRunId(words[0]);
  const std::optional<TaskId> task = TaskId::Parse(words[1]);
  if (!run || !task || (words[2] != "time" && words[2] != "evaluations")) return NoSuchWaveform();
  command.insert(command.end(), {ToString(*run), "--task", task->ToString()});
  if (words[2] == "evaluations") command.emplace_back("--evaluations");
  if (words[3] != "end") command.insert(command.end(), {"--to", std::to_string(TRY(NumberIn(words[3])))});
  return command;
}

std::uint64_t BytesIn(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator each(folder, error); each != end(each); each.increment(error)) {
    const std::uint64_t size = each->file_size(error);
    bytes += error ? 0 : size;
  }
  return bytes;
}

HttpResponse JsonResponse(const Json& json) { return {.content_type = "application/json", .body = Dump(json)}; }

// Its file has no name, so nothing of it outlives this process.
struct Made {
  WaveReader reader;
  Fd file;
  std::string note;
};

Json Describe(const Made& made) {
  std::string signals;
  for (const WaveReader::Variable& variable : made.reader.variables()) {
    if (signals.size() > kMostBytesOfAnswer) break;
    fmt::format_to(std::back_inserter(signals), "{} {}\n", variable.name, variable.is_real ? 0 : variable.bits);
  }
  const std::string cut = signals.size() > kMostBytesOfAnswer ? "some signals are only in the file\n" : "";
  // JavaScript's numbers cannot hold every time.
  return {{"state", "made"},
          {"from", std::to_string(made.reader.first_time())},
          {"to", std::to_string(made.reader.last_time())},
          {"exponent", made.reader.time_exponent()},
          {"message", made.note + cut},
          {"signals", std::move(signals)}};
}

Result<HttpResponse> Answer(Made& made, std::span<const std::string> words) {
  if (words.empty()) return JsonResponse(Describe(made));
  if (words.size() == 1 && words[0] == "file") {
    Bytes bytes(lseek(made.file.get(), 0, SEEK_END));
    TRY(made.file.ReadAt(0, bytes));
    return HttpResponse{.content_type = "application/octet-stream", .body{AsText(bytes)}};
  }
  if (words.size() != 2 || words[0] != "changes") return NoSuchWaveform();
  std::vector<std::size_t> chosen;
  for (const std::string& word : Split(words[1], ',')) chosen.push_back(TRY(NumberIn(word)));
  return JsonResponse(TRY(made.reader.ChangesOf(chosen, kMostBytesOfAnswer)));
}

}  // namespace

class Waveforms::Waveform {
 public:
  Waveform(Words command, const Limits& limits) : command_(std::move(command)), limits_(limits) {}
  ~Waveform() { unwanted_ = Deadline(); }

  const Words& command() const { return command_; }
  bool has_ended(std::chrono::milliseconds wait = 0ms) const {
    return end_.wait_for(wait) == std::future_status::ready;
  }
  void Want() { unwanted_ = After(limits_.most_time_unasked); }

  // These two are for when it has ended.
  const Result<std::unique_ptr<Made>>& made() const { return end_.get(); }
  Result<HttpResponse> Get(std::span<const std::string> words) {
    const MutexLock lock(reading_);
    return Answer(**made(), words);
  }

 private:
  Result<> CheckLimits(Deadline too_late, const std::filesystem::path& folder) const {
    if (Passed(unwanted_)) return Fail(ErrorKind::kCancelled, "nobody was waiting for it");
    if (Passed(too_late)) {
      return Fail(ErrorKind::kBadInput, "it took over {} s; `tine wave` has no such limit", limits_.most_time.count());
    }
    if (BytesIn(folder) <= limits_.most_file_bytes) return {};
    return Fail(ErrorKind::kBadInput, "it has over {} MiB; `tine wave` has no such limit",
                limits_.most_file_bytes >> 20);
  }

  Result<std::unique_ptr<Made>> Make() const {
    std::error_code ignored;
    const ScratchFolder folder = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(ignored)));
    const std::filesystem::path file = folder.path() / "wave.fst";
    Command command = {
        .arguments = command_, .log = folder.path() / "log", .own_session = true, .die_with_thread = true};
    command.arguments.insert(command.arguments.end(), {"-o", file});
    const Process process = TRY(Process::Start(command));
    const Deadline too_late = After(limits_.most_time);
    Result<> allowed;
    for (bool ended = false; !ended;) {
      ended = process.AwaitEnd(100ms);
      if (allowed) allowed = CheckLimits(too_late, folder.path());
      if (!allowed) process.Kill();
    }
    TRY(allowed);
    std::string said = boost::replace_all_copy(TRY(ReadSmallFile(command.log)), "tine: ", "");
    Result<Fd> opened = Fd::Open(file, O_RDONLY);
    if (!opened) return Fail(ErrorKind::kBadInput, "{}", said.empty() ? "`tine wave` was killed" : said);
    said.resize(std::min(said.find(file.native()), said.size()));  // Its last line says what it wrote.
    return std::make_unique<Made>(TRY(WaveReader::Open(file)), *std::move(opened), std::move(said));
  }

  const Words command_;
  const Limits limits_;
  std::atomic<Deadline> unwanted_ = After(limits_.most_time_unasked);
  Mutex reading_;
  const std::shared_future<Result<std::unique_ptr<Made>>> end_ = StartAsync([this] { return Make(); });
};

Waveforms::Waveforms(Words command, const Limits& limits) : command_(std::move(command)), limits_(limits) {}

std::shared_ptr<Waveforms::Waveform> Waveforms::FindOrStart(const Words& command) {
  const auto is_being_made = [](const std::shared_ptr<Waveform>& each) { return !each->has_ended(); };
  const MutexLock lock(mutex_);
  if (const auto found = std::ranges::find(kept_, command, &Waveform::command); found != kept_.end()) {
    kept_.splice(kept_.begin(), kept_, found);
    kept_.front()->Want();
    return kept_.front();
  }
  if (std::cmp_greater_equal(std::ranges::count_if(kept_, is_being_made), limits_.most_at_once)) return nullptr;
  std::size_t place = 0;
  kept_.remove_if([&](const auto& each) { return ++place >= limits_.most_kept && !is_being_made(each); });
  return kept_.emplace_front(std::make_shared<Waveform>(command, limits_));
}

Result<HttpResponse> Waveforms::Get(std::string_view path) {
  constexpr std::size_t kWordsOfName = 4;
  const Words words = Split(path, '/');
  if (words.size() < kWordsOfName) return NoSuchWaveform();
  const std::shared_ptr<Waveform> waveform = FindOrStart(TRY(WithArgumentsFor(words, command_)));
  const auto not_yet = [](const char* state) {
    HttpResponse response = JsonResponse({{"state", state}});
    response.status = 202;
    return response;
  };
  if (!waveform) return not_yet("waiting");
  if (!waveform->has_ended(kLongestWait)) return not_yet("making");
  if (waveform->made()) return waveform->Get(std::span(words).subspan(kWordsOfName));
  // Its cause may pass, so the next request tries again.
  const MutexLock lock(mutex_);
  kept_.remove(waveform);
  const Error& error = waveform->made().error();
  if (error.kind == ErrorKind::kCancelled) return not_yet("making");
  return JsonResponse({{"state", "failed"}, {"message", error.message}});
}

}  // namespace tine
