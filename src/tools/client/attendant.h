#pragma once

#include <future>
#include <memory>

#include "cluster/catalog/messages.h"
#include "runs/run/task_log.h"

namespace tine {

// Answers a run's questions about stdin and the --live files, for the client that attends it.
class Attendant {
 public:
  explicit Attendant(std::shared_ptr<World> world) : world_(std::move(world)) {}
  ~Attendant();

  void Ask(const std::vector<LogRequest>& questions);
  // Moves the answers that are ready into `request`. One that is lost on the way is asked for again.
  void Report(WatchRun& request);

 private:
  WatchRun::Answer AnswerTo(const LogRequest& question) const;

  const std::shared_ptr<World> world_;
  std::vector<WatchRun::Answer> answers_;
  std::size_t answer_bytes_ = 0;
  // A read of stdin may wait for a person.
  LogRequest stdin_question_;
  std::future<WatchRun::Answer> stdin_answer_;
};

}  // namespace tine
