// How an engine has its node save what tasks have made, and gets that back when the node that ran them is lost.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "compute/schedule/messages.h"
#include "data/store/file.h"

namespace tine {

// A run as one node's engine has it. As a BlobSource it reads only that node's cache. Thread-safe; it keeps the cache
// alive, and must not outlive the engine.
class LocalRun : public BlobSource {
 public:
  // Nothing, once the run is over on this node.
  virtual std::optional<NodeId> lead() const = 0;
};

// A task that has run to its end on this node. The refs are those whose origin it is.
struct EndedTask {
  RunId run{};
  std::shared_ptr<LocalRun> local;
  schedule::Finished finished;
  bool passed = false;
  std::vector<FileRef> files;
  std::vector<Hash> text;     // Blobs of a chunk or so.
  FileRef result;             // If that is too large to travel.
  std::vector<TaskId> parts;  // Of a child of the root: the tasks below it that made some of its files or text.
};

struct CheckpointsToKeep;
// Of such a task, or of a root.
struct EndedCheckpoints {
  RunId run{};
  std::shared_ptr<LocalRun> local;
  bool passed = false;
  std::shared_ptr<const CheckpointsToKeep> offered;
};

// On a run's lead: the blobs of tasks that have been saved. Thread-safe.
class SavedTasks : public BlobSource {
 public:
  // Never blocks. It is false once a Get of that blob has failed.
  virtual bool MayHave(const Ref& ref) = 0;
  // Whether some pack has that task. Never blocks.
  virtual bool Has(const TaskId& task) const = 0;
  // The answers of the root's children, with the node that ran them: all that are `wanted`, and perhaps others. Those
  // that cannot be read are left out. `visit` may be called on several threads at once.
  using AnswerVisitor = std::function<void(NodeId maker, std::vector<schedule::Finished> answers)>;
  using IsWanted = std::function<bool(NodeId maker, const TaskId& child)>;
  virtual void ReadAnswers(const IsWanted& wanted, const AnswerVisitor& visit, const std::stop_token& stop) const = 0;
};

}  // namespace tine
