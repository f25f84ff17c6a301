#include "cluster/catalog/audience.h"

#include "cluster/catalog/job_parts.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTailBytes = 1 << 20;
// Any number of clients may watch. Those that are answered together share one tail's worth; any other gets this.
constexpr std::size_t kLittleTextBytes = 4 << 10;
constexpr std::size_t kMaxQuestionsAtOnce = 32;
constexpr auto kQuestionHold = 2s;
// Long enough for a client to give up on a paused node and find the run again.
constexpr auto kClientPatience = 20s;

std::size_t ShareOfText(std::size_t watchers) { return 2 * kTailBytes / std::max<std::size_t>(watchers, 1) + 1; }

}  // namespace

Audience::Audience(const RunSpec& spec, Time now)
    : user_(spec.user),
      attended_(spec.attended),
      live_names_(spec.live_names),
      last_attended_(now),
      asked_{.lead = static_cast<std::uint64_t>(now.time_since_epoch().count())} {}

void Audience::Watch(WatchRun request, Respond<WatchRun> respond, Time now) {
  if (Attends(request)) {
    last_attended_ = now;
    for (const auto& [asked, answer] : std::exchange(request.answers, {})) {
      std::erase_if(questions_, [&](const Question& question) {
        if (question.request != asked || IsTooOldFor(request, question)) return false;
        if (const LogValue* value = std::get_if<LogValue>(&answer)) question.respond(*value);
        if (const Error* error = std::get_if<Error>(&answer)) {
          question.respond(Fail(ErrorKind::kAbort, "{}", error->message));
        }
        return true;
      });
    }
  }
  Watcher watcher{std::move(request), std::move(respond), now};
  if (outcome_ || !NewQuestions(watcher.request).empty()) return Answer(watcher, kLittleTextBytes);
  watchers_.push_back(std::move(watcher));
}

void Audience::Sample(LogRequest request, Respond<SampleWorld> respond, Time now) {
  if (outcome_) return respond(Fail(ErrorKind::kUnavailable, "the run's lead has finished"));
  const bool is_stdin = request.is_of_stdin();
  if (is_stdin && !attended_) {  // It is at its end.
    return respond(request.kind == LogRequest::Kind::kPollStdin ? LogValue{.time = 1ns} : LogValue{.bytes = Bytes()});
  }
  const auto may_be_it = [&](const std::string& name) { return name == request.name || name == kAnyLiveName; };
  if (!is_stdin && std::ranges::none_of(live_names_, may_be_it)) return respond(LogValue());
  questions_.push_back({std::move(request), std::move(respond), now, ++asked_.count});
  std::erase_if(watchers_, [&](const Watcher& watcher) {
    if (NewQuestions(watcher.request).empty()) return false;
    Answer(watcher, kLittleTextBytes);
    return true;
  });
}

void Audience::AddText(abi::Stream stream, ByteView text, bool is_held_back) {
  Tail& tail = stream == abi::Stream::kStdout ? stdout_ : stderr_;
  Append(tail.bytes, text);
  if (!is_held_back) Release({stdout_.end(), stderr_.end()});
  if (tail.bytes.size() <= 2 * kTailBytes) return;
  tail.offset += tail.bytes.size() - kTailBytes;
  tail.bytes.erase(tail.bytes.begin(), tail.bytes.end() - kTailBytes);
}

std::optional<Audience::TextEnds> Audience::TextToRelease() const {
  if (watchers_.empty() || (stdout_.released == stdout_.end() && stderr_.released == stderr_.end()))
    return std::nullopt;
  return TextEnds{stdout_.end(), stderr_.end()};
}

void Audience::Release(const TextEnds& ends) {
  stdout_.released = std::max(stdout_.released, ends.stdout_bytes);
  stderr_.released = std::max(stderr_.released, ends.stderr_bytes);
}

Result<> Audience::Tick(const Progress& progress, Time now) {
  const std::size_t text_bytes = ShareOfText(watchers_.size());
  const bool progressed = std::exchange(progress_, progress) != progress;
  std::erase_if(watchers_, [&](const Watcher& watcher) {
    // One that is pondering a question must ask again to give its answer.
    const bool due = progressed || HasTextFor(watcher.request) || !watcher.request.pondering.empty() ||
                     now - watcher.since >= WatchRun::kHold;
    if (due) Answer(watcher, text_bytes);
    return due;
  });
  if (!questions_.empty() && now - last_attended_ > kClientPatience) {
    const LogRequest& request = questions_.front().request;
    return Fail(ErrorKind::kAbort, "the job read {}, but the `tine run` that serves it is gone; run the job again",
                request.is_of_stdin() ? "stdin" : "the live file " + request.name);
  }
  std::erase_if(questions_, [&](const Question& question) {
    if (now - question.since < kQuestionHold) return false;
    question.respond(std::nullopt);
    return true;
  });
  return {};
}

void Audience::Close(Result<RunEntry> outcome) {
  outcome_ = std::move(outcome);
  if (*outcome_) Release({stdout_.end(), stderr_.end()});
  for (const Question& question : std::exchange(questions_, {})) Sample(question.request, question.respond, {});
  const std::size_t text_bytes = ShareOfText(watchers_.size());
  for (const Watcher& watcher : std::exchange(watchers_, {})) Answer(watcher, text_bytes);
}

Bytes Audience::Tail::From(std::uint64_t wanted, std::size_t most_bytes) const {
  return Has(wanted) ? ToBytes(ByteView(bytes).subspan(wanted - offset, std::min(released - wanted, most_bytes)))
                     : Bytes();
}

bool Audience::HasTextFor(const WatchRun& request) const {
  return stdout_.Has(request.stdout_offset) || stderr_.Has(request.stderr_offset);
}

bool Audience::IsTooOldFor(const WatchRun& request, const Question& question) const {
  if (question.request.is_of_stdin() || !request.asked) return false;  // Stdin's bytes never change.
  return request.asked->lead != asked_.lead || request.asked->count < question.number;
}

std::vector<LogRequest> Audience::NewQuestions(const WatchRun& request) const {
  std::vector<LogRequest> fresh;
  for (const Question& question : questions_) {
    if (!Attends(request) || fresh.size() == kMaxQuestionsAtOnce) break;
    if (std::ranges::count(request.pondering, question.request) + std::ranges::count(fresh, question.request) == 0) {
      fresh.push_back(question.request);
    }
  }
  return fresh;
}

void Audience::Answer(const Watcher& watcher, std::size_t text_bytes) const {
  if (outcome_ && !*outcome_) return watcher.respond(std::unexpected(outcome_->error()));
  RunNews news{.progress = progress_,
               .stdout_text = stdout_.From(watcher.request.stdout_offset, text_bytes),
               .stderr_text = stderr_.From(watcher.request.stderr_offset, text_bytes),
               .questions = NewQuestions(watcher.request)};
  if (!news.questions.empty()) news.asked = asked_;
  if (outcome_) news.settled = **outcome_;
  watcher.respond(std::move(news));
}

}  // namespace tine
