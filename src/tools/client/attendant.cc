#include "tools/client/attendant.h"

#include "base/threads.h"
#include "net/tls_transport.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Tasks read no more at a time. Up to three times as much goes in one request; other questions will be asked again.
constexpr std::size_t kMaxAnswerBytes = 1 << 20;
static_assert(3 * kMaxAnswerBytes < kMaxRequestBytes);
// If stdin has the bytes ready, they go with the very next request.
constexpr auto kStdinPatience = 50ms;

}  // namespace

Attendant::~Attendant() {
  if (stdin_answer_.valid()) world_->Close();
}

void Attendant::Ask(const std::vector<LogRequest>& questions) {
  for (const LogRequest& question : questions) {
    if (question.is_of_stdin()) {
      if (stdin_answer_.valid()) continue;
      stdin_question_ = question;
      stdin_answer_ = StartAsync([this, question] { return AnswerTo(question); });
    } else if (answer_bytes_ < kMaxAnswerBytes) {
      const LogValue* value = std::get_if<LogValue>(&answers_.emplace_back(AnswerTo(question)).second);
      if (value != nullptr && value->bytes) answer_bytes_ += value->bytes->size();
    }
  }
}

void Attendant::Report(WatchRun& request) {
  request.pondering.clear();
  if (stdin_answer_.valid()) {
    if (stdin_answer_.wait_for(answers_.empty() ? kStdinPatience : 0ms) == std::future_status::ready) {
      answers_.push_back(stdin_answer_.get());
    } else {
      request.pondering.push_back(stdin_question_);
    }
  }
  request.answers = std::exchange(answers_, {});
  answer_bytes_ = 0;
}

WatchRun::Answer Attendant::AnswerTo(const LogRequest& question) const {
  LogRequest bounded = question;
  bounded.size =
      std::min<std::uint64_t>(question.size, kMaxAnswerBytes + (question.kind == LogRequest::Kind::kReadLive));
  Result<LogValue> value = world_->Sample(bounded);
  if (value && value->bytes && value->bytes->size() > kMaxAnswerBytes) {
    value = Fail(ErrorKind::kAbort, "a read of the live file {} is over {} MiB; on a cluster, read it in pieces",
                 question.name, kMaxAnswerBytes >> 20);
  }
  if (!value) return {question, value.error()};
  return {question, *std::move(value)};
}

}  // namespace tine
