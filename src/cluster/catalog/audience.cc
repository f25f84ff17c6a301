#include "cluster/catalog/audience.h"

#include "cluster/catalog/job_parts.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Any number of clients may watch. Those that are answered together share one tail's worth; any other gets this.
constexpr std::size_t kLittleTextBytes = 4 << 10;
constexpr std::size_t kMaxQuestionsAtOnce = 32;
// A task that is told to ask again commits its log, for which an abort waits.
constexpr auto kQuestionHold = 1s;
static_assert(kQuestionHold < LastReport::kPatience);
// Long enough for a client to give up on a paused node and find the run again.
constexpr auto kClientPatience = 20s;

std::size_t ShareOfText(std::size_t watchers) { return TextTail::kMostBytes / std::max<std::size_t>(watchers, 1) + 1; }

TextPosition PositionOf(const WatchRun& request) { return {request.stdout_offset, request.stderr_offset}; }

bool HasMore(TextPosition one, TextPosition than) {
  return one.stdout_bytes > than.stdout_bytes || one.stderr_bytes > than.stderr_bytes;
}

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
  text_.Add(stream, text);
  if (!is_held_back) Release(text_.end());
}

std::optional<TextPosition> Audience::TextToRelease() const {
  if (watchers_.empty() || !HasMore(text_.end(), released_)) return std::nullopt;
  return text_.end();
}

void Audience::Release(TextPosition end) {
  if (HasMore(end, released_)) released_ = end;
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
  if (outcome) outcome->diagnoses.clear();  // Not all who watch may see them.
  outcome_ = std::move(outcome);
  // An abort may have kept less than this lead has.
  if (*outcome_ && IsAnswer((*outcome_)->status)) Release(text_.end());
  for (const Question& question : std::exchange(questions_, {})) Sample(question.request, question.respond, {});
  const std::size_t text_bytes = ShareOfText(watchers_.size());
  for (const Watcher& watcher : std::exchange(watchers_, {})) Answer(watcher, text_bytes);
}

bool Audience::HasTextFor(const WatchRun& request) const { return HasMore(released_, PositionOf(request)); }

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
               .questions = NewQuestions(watcher.request),
               .has_missed_text = !outcome_ && !text_.Reaches(PositionOf(watcher.request))};
  text_.Read(PositionOf(watcher.request), released_, text_bytes, news);
  if (!news.questions.empty()) news.asked = asked_;
  if (outcome_) news.settled = **outcome_;
  watcher.respond(std::move(news));
}

}  // namespace tine
