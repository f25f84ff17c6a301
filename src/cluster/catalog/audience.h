#pragma once

#include <chrono>
#include <vector>

#include "abi/calls.h"
#include "cluster/catalog/courier.h"
#include "cluster/catalog/text_tail.h"

namespace tine {

// The clients that are watching a run, and the tasks that wait for one of them to read stdin or a live file. Neither
// side has a session: each keeps asking, so either may move to another node or another lead. Not thread-safe.
class Audience {
 public:
  using Time = std::chrono::steady_clock::time_point;

  Audience(const RunSpec& spec, Time now);

  void Watch(WatchRun request, Respond<WatchRun> respond, Time now);
  void Sample(LogRequest request, Respond<SampleWorld> respond, Time now);
  // Text that is held back waits for Release, for later text that is not, or for the run's answer.
  void AddText(abi::Stream stream, ByteView text, bool is_held_back = false);
  // Nothing unless somebody is waiting for text that is held back.
  std::optional<TextPosition> TextToRelease() const;
  void Release(TextPosition end);

  // For when a client may have been unable to get through, so that its silence until now says nothing.
  void ExcuseSilence(Time now) { last_attended_ = std::max(last_attended_, now); }
  // Call it a few times a second. kAbort if a task has long been waiting for a client that is gone.
  Result<> Tick(const Progress& progress, Time now);
  // Answers everyone, from now on too. An error sends them to look for the run's new lead.
  void Close(Result<RunEntry> outcome);

 private:
  struct Watcher {
    WatchRun request;
    Respond<WatchRun> respond;
    Time since;
  };
  struct Question {
    LogRequest request;
    Respond<SampleWorld> respond;
    Time since;
    std::uint64_t number = 0;  // From 1.
  };

  bool Attends(const WatchRun& request) const { return request.attendant == user_; }
  // Whether the client may have read a live file before the task asked, as when a paused node passes on an old answer.
  bool IsTooOldFor(const WatchRun& request, const Question& question) const;
  std::vector<LogRequest> NewQuestions(const WatchRun& request) const;
  bool HasTextFor(const WatchRun& request) const;
  // With at most so much text.
  void Answer(const Watcher& watcher, std::size_t text_bytes) const;

  const std::string user_;
  const bool attended_;
  const std::vector<std::string> live_names_;

  Progress progress_;
  TextTail text_;  // A client that falls further behind gets the rest from the record.
  TextPosition released_;
  std::vector<Watcher> watchers_;
  std::vector<Question> questions_;
  Time last_attended_;
  QuestionCount asked_;
  std::optional<Result<RunEntry>> outcome_;
};

}  // namespace tine
