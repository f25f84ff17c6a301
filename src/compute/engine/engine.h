// Computes runs, alone or with the engines of other nodes. Everything here is thread-safe.
//
//   auto engine = Engine::Start(options, services, transport);
//   auto run = TRY(engine->Lead(ticket));
//   TaskResult result = TRY(run->Compute(stop, publish));
//   ... save the text and files, reading them through *run ...
//   run->End();
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <stop_token>
#include <vector>

#include "compute/engine/saved_tasks.h"
#include "compute/schedule/ticket.h"
#include "data/store/blob.h"
#include "execute/task/host.h"
#include "net/transport.h"
#include "runs/run/salvage.h"

namespace tine {

class Spool;

// What an engine needs from the rest of its node, for any run that it works on, whoever leads it. Called from many
// threads at once, with no lock held. Whatever blocks must give up when `stop` is requested.
class RunServices {
 public:
  virtual ~RunServices() = default;

  // A blob of the program or of an input, from this node's own disk. kNotFound if it is not there.
  virtual Result<Blob> FindSaved(const RunTicket& ticket, const Hash& hash) = 0;
  // The same from wherever it is saved. Asked only when no peer's engine, the lead's included, has supplied it.
  virtual Result<Blob> FetchSaved(const RunTicket& ticket, const Hash& hash, const std::stop_token& stop) = 0;

  // Whom to ask next, when a request to the lead has failed for so long. Nothing, if the attempt had better fail.
  using FindLead = std::function<std::optional<NodeId>(std::chrono::nanoseconds failing_for)>;
  virtual ListedTools listed_tools() const { return {}; }
  // Waits until that list is no older than the run.
  virtual Result<> ConfirmListedTools(RunId /*run*/, const std::stop_token& /*stop*/) { return {}; }

  // The log of one attempt. Asked for at the attempt's first logged call, so most tasks never open one. The ticket
  // outlives the log.
  virtual Result<std::unique_ptr<TaskLog>> OpenLog(const RunTicket& ticket, const TaskId& task, FindLead find_lead,
                                                   std::stop_token stop) = 0;

  // The ticket's lead does not answer this node. It must not block.
  virtual void DoubtLead(const RunTicket& ticket) = 0;

  // It has made files, or would take long to run again. This is called before anybody hears of its end, and must not
  // block.
  virtual void SaveTask(EndedTask /*task*/) {}

  // For the long files that the run's tasks write here, or null. It must outlive the engine.
  virtual Spool* SpoolFor(RunId /*run*/) { return nullptr; }

  // Where a task's checkpoints wait for its end, if any are saved with the run. It must outlive the engine.
  virtual const std::filesystem::path* FolderForKeptCheckpoints(const RunTicket& /*ticket*/) const { return nullptr; }
  // As SaveTask. They can be done without.
  virtual void SaveCheckpoints(EndedCheckpoints /*ended*/) {}
};

// A run that this node leads. As a BlobSource it reads the blobs that the root's result and transcript name, from
// whichever node has them, and makes them again if they are lost.
//
// Destroying it without End gives up the lead: other nodes keep their results for a while, for a successor. It must
// be destroyed before its Engine, after Compute has returned, and after every Blob that it handed out.
class LedRun : public BlobSource {
 public:
  // Called on the root's thread with each addition to the root's transcript, once even if the root is retried. Its
  // text is all inline. It must not wait for a blob, since the root's next attempt would wait for it.
  using Publish = std::function<void(const Transcript& addition)>;
  // The same for the root's events, once they are final. It must not block.
  using Witness = std::function<void(std::vector<TaskEvent> events)>;

  // Runs the root here, and blocks until it ends. Call it once. kCancelled if stopped, or fenced by a later epoch;
  // kBadInput if the program is not one, or is for other rules; kAbort, with the reason, if the job cannot be finished.
  virtual Result<TaskResult> Compute(const std::stop_token& stop, const Publish& publish, const Witness& witness) = 0;

  // Before Compute. A blob whose node is lost is read from there, if it can be, rather than made again.
  virtual void UseSaved(std::shared_ptr<SavedTasks> saved) = 0;
  // Likewise. These children of the root ended on `maker` in an earlier epoch, and are not run again.
  virtual void Restore(NodeId maker, std::vector<schedule::Finished> answers) = 0;
  // The root's children that have ended, are not joined, and may be too quick for RunServices::SaveTask: each with only
  // its verdict and text. At any time.
  virtual std::vector<schedule::Finished> ListQuickAnswers() { return {}; }
  // Before Compute: those that an earlier lead listed. They serve only Gather, and the next such list.
  virtual void RestoreQuickAnswers(std::vector<schedule::Finished> /*answers*/) {}
  // The processor time so far; and, before Compute, what an earlier lead had counted.
  virtual CpuShares cpu_shares() const { return {}; }
  virtual void RestoreCpuShares(const CpuShares& /*shares*/) {}
  // Of those children of the root, runs again each that ended on a node that `is_lost`, so that it is saved, if that is
  // sure to be cheap.
  virtual void RemakeLost(std::span<const std::uint32_t> /*children*/, const std::function<bool(NodeId)>& /*is_lost*/) {
  }
  // Brings here what no pack has of those children, and gives it to RunServices::SaveTask. What is lost is made again,
  // for a later call. Of joined ones it saves only those `with_files`, which is sorted.
  virtual void SaveFromHere(std::span<const std::uint32_t> /*children*/, std::span<const std::uint32_t> /*with_files*/,
                            const std::stop_token& /*stop*/) {}
  // In place of Compute, for Gather: asks the other nodes for the results that they remember, and waits for them.
  virtual void Recall(const std::stop_token& stop) = 0;
  // The other nodes that have worked on the run, and seem to be well.
  virtual std::vector<NodeId> Workers() const = 0;

  // While the node is draining. Compute fails with kMustStartAgain, if another lead would have next to nothing to
  // repeat.
  virtual void MoveIfCheap() {}
  // Stops the root, and so all tasks, but keeps what they have made. Reads that are blocked give up soon.
  virtual void Halt() = 0;
  // For a run that is being aborted, after Compute has returned and before End. Its `blobs` must not outlive this.
  virtual Salvage Gather(std::stop_token stop) = 0;

  // As Salvage::dropped, at any time.
  virtual std::vector<ChildRange> DroppedChildren() const { return {}; }

  struct ChildFiles {
    std::map<std::string, OutputFile> files;
    std::unique_ptr<BlobSource> blobs;  // It does not wait long for what has been lost, and must not outlive this.
  };
  // Those of task 0.`number`, joined or not, at any time. Nothing, if it is not known to have ended.
  virtual Result<std::optional<ChildFiles>> FilesOfChild(std::uint32_t /*number*/, const std::stop_token& /*stop*/) {
    return std::nullopt;
  }

  // These five are for the tests of a list, by k for task 0.k. See RunningTests.
  virtual std::optional<NodeId> FindNodeOfTest(std::uint32_t /*test*/) const { return std::nullopt; }
  // False if it has ended. Otherwise its result will be made from its cancellation, which must now be logged.
  virtual bool CancelTest(std::uint32_t /*test*/) { return false; }
  virtual bool IsCancelled(std::uint32_t /*test*/) const { return false; }
  // Before any other call: those that the input log has as cancelled.
  virtual void RestoreCancelled(std::span<const std::uint32_t> /*tests*/) {}
  struct TestCounts {
    std::uint32_t ended = 0;
    std::uint32_t failed = 0;  // And were neither waived nor cancelled.
  };
  virtual TestCounts CountTests() { return {}; }

  // Reads as this does, but gives up when `stop` is requested, and a blob that this node made and has retired is
  // kNotFound. It must not outlive this.
  virtual std::unique_ptr<BlobSource> OpenReader(std::stop_token stop) = 0;

  // For threads that keep things for the run. Null if memory is not counted.
  virtual Account* account() const { return nullptr; }

  // Slightly behind while the run is going.
  virtual Progress progress() const = 0;
  // The same and much more, which takes some milliseconds to copy.
  virtual Activity Observe() const = 0;

  // Stops leading, and leaves what has been computed for a later epoch. The destructor does the same.
  virtual void Resign() = 0;

  // The run is over for good: stops its tasks and frees its blobs on every node. Blocked and later calls fail with
  // kCancelled, but for those two.
  virtual void End() = 0;
};

class Engine {
 public:
  struct Options {
    NodeId node{};
    std::uint32_t slots = 1;                  // How many tasks run at once.
    std::uint64_t memory_bytes = 1ULL << 30;  // For all of this process and its sandboxes.
    std::filesystem::path spill_folder;
    std::filesystem::path checkpoint_folder;  // Without one, tasks take no checkpoints.
    std::filesystem::path program_folder;     // May be empty. See KeptProgram.
    std::filesystem::path history_folder;     // Without one, nothing is remembered of earlier runs.
  };

  // `transport` is null for a node that is alone. Both it and `services` must outlive the engine.
  static std::unique_ptr<Engine> Start(const Options& options, RunServices& services, Transport* transport);

  // Stops every task, and waits for their threads.
  virtual ~Engine() = default;

  // The nodes believed to be alive, this one included or not. Only a hint: a wrong list costs time, never an answer.
  // The `failed` may still speak, but nothing is to wait for them.
  virtual void SetPeers(std::vector<NodeId> live, std::set<NodeId> failed) = 0;
  // See TimeoutScale.
  virtual void ScaleTimeouts(double /*factor*/) {}
  // By node. A checkpoint is copied to another rack, if there is one.
  virtual void SetRacks(std::vector<std::uint32_t> /*racks*/) {}
  // While it is draining, the node takes no tasks from others, and moves those that it has away.
  virtual void SetDraining(bool draining) = 0;
  // For a node that is about to stop. It drains for good, and waits until what its tasks have done is saved.
  virtual void SaveTasks(Deadline /*give_up*/) {}
  // While it is draining: whether some task has yet to take its checkpoint, or to have it copied.
  virtual bool IsSavingTasks() { return false; }

  // Before the run is aborted, so that its hung tasks can be debugged. The `is_first` call has each of them on this
  // node commit its logged values. It never blocks.
  virtual LastReport PrepareForAbort(RunId /*run*/, bool /*is_first*/) { return {}; }

  // Of that test of the run's list, or of all that are running here. It blocks for at most PatienceWith(look).
  virtual ViewsOfTests LookAtTests(RunId /*run*/, std::optional<std::uint32_t> /*only*/, const TestLook& /*look*/) {
    return {};
  }

  // `ticket.lead` must be this node. If an earlier epoch left results on any node, they are used. kCancelled if this
  // node has seen a later epoch.
  virtual Result<std::unique_ptr<LedRun>> Lead(RunTicket ticket) = 0;

  // The runs for which it keeps a program or a checkpoint on the node's disk. Both wait for that disk.
  virtual std::set<RunId> ListRunsOnDisk() { return {}; }
  virtual void RemoveFromDisk(const std::set<RunId>& /*runs*/) {}

  virtual Workload workload() = 0;
  // What its tasks have lately got of a processor, over what those of other nodes get. 1 unless that is clearly less.
  virtual double relative_speed() { return 1; }
  virtual std::uint64_t memory_bytes() { return UINT64_MAX; }
};

}  // namespace tine
