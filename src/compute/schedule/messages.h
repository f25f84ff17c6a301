// What schedulers say to each other. Any message may be lost, repeated or late, and its sender may since have restarted
// empty. That can cost time but never an answer, since a result is named by its task and is the same whoever made it.
#pragma once

#include <map>
#include <variant>
#include <vector>

#include "compute/schedule/ticket.h"

namespace tine::schedule {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::nanoseconds;  // Since some moment. Never compared between nodes.

// 64 bits of a hash: enough to notice that two attempts differ, which is an accident and not an attack.
enum class Fingerprint : std::uint64_t {};
inline Fingerprint FingerprintOf(ByteView bytes) { return Fingerprint{std::hash<Hash>()(HashBytes(bytes))}; }

// What a task took, or is expected to. Zero if it is little, or unknown.
struct Effort {
  static constexpr Duration kLeastTime = std::chrono::milliseconds(50);  // That is worth remembering.

  Duration time{};  // Of a processor.
  std::uint64_t memory_bytes = 0;
  TINE_FIELDS(time, memory_bytes)
  bool operator==(const Effort&) const = default;

  void RaiseTo(const Effort& least) {
    time = std::max(time, least.time);
    memory_bytes = std::max(memory_bytes, least.memory_bytes);
  }
};

// What an owner expects of the children that it has yet to lend.
struct Outlook {
  Effort next;
  Duration work{};  // Of all together.
  TINE_FIELDS(next, work)
  bool operator==(const Outlook&) const = default;
};

// A node's memory for tasks.
struct Room {
  std::uint64_t all_bytes = UINT64_MAX;
  std::uint64_t free_bytes = UINT64_MAX;
  TINE_FIELDS(all_bytes, free_bytes)
  bool operator==(const Room&) const = default;
  // A task that needs more than all of it runs alone.
  bool Fits(std::uint64_t bytes) const { return std::min(bytes, all_bytes) <= free_bytes; }
};

// A task's result, which the scheduler never looks into.
struct Answer {
  std::shared_ptr<const Bytes> bytes;
  Fingerprint fingerprint{};
  bool needs_heap = false;  // The task will run again with one more grant.
  std::shared_ptr<const CriticalPath>
      path;  // It differs between attempts, so it is beside the fingerprint. May be null.
  // The result's added fields, if any is set. Two attempts may differ in these, and two releases.
  std::shared_ptr<const Bytes> added;
  Fingerprint added_fingerprint{};
  Effort effort;
  bool has_failed = false;  // So `effort` may be only a part of what it takes.
  TINE_FIELDS(bytes, fingerprint, needs_heap, path)
  TINE_ADDED_FIELDS(added, added_fingerprint, effort, has_failed)
  bool Valid() const { return bytes != nullptr; }
  std::size_t size_bytes() const { return bytes->size() + (added ? added->size() : 0); }
  // Leaves enough to compare another attempt with.
  void DropBytes() { bytes = added = nullptr; }
};

// An error of kind kAbort or kBadInput is final, and reaches the parent at its join. Any other means "try again".
using Ending = std::variant<Answer, Error>;

// Where a task's blobs are, and who knows where its children's are.
struct Location {
  TaskId task;
  NodeId node{};
  std::uint32_t generation = 0;  // Rises with each remake. 0 if not known, or while the task is running.
  TINE_FIELDS(task, node, generation)
  bool operator==(const Location&) const = default;
};

// Handing out work. The owner of a fork is the node of the task that forked; a worker is any node that runs a child.

struct Invite {
  RunTicket ticket;
  bool urgent = false;  // There is so much work that warming up for it pays, even on a node that has other work.
  Outlook outlook;
  TINE_FIELDS(ticket, urgent)
  TINE_ADDED_FIELDS(outlook)
};

struct Pull {
  std::uint32_t slots = 0;
  Room room;
  TINE_FIELDS(slots)
  TINE_ADDED_FIELDS(room)
};

// Also withdraws the invitation.
struct NoWork {
  TINE_FIELDS()
};

struct Assignment {
  std::uint32_t index = 0;
  std::vector<Range> grants;
  bool again = false;                 // An earlier attempt may have left children's results about.
  std::vector<NodeId> checkpoint_on;  // Where an earlier attempt's checkpoint may be, the best first.
  std::uint64_t memory_bytes = 0;     // That it is expected to need.
  Duration length{};                  // From its start to its end. Zero if unknown.
  TINE_FIELDS(index, grants, again)
  TINE_ADDED_FIELDS(checkpoint_on, memory_bytes, length)
  bool Valid() const { return length >= Duration() && length <= std::chrono::years(100); }
};

struct Lease {
  std::shared_ptr<const ForkSpec> fork;
  std::vector<Assignment> children;
  bool remake = false;           // Not pulled: the worker asked for a blob that is lost.
  std::vector<NodeId> suspects;  // The owner's, so that the worker need not wait for them in its turn.
  bool awaited = false;          // All of them are, already. See Tasks::IsAwaited.
  Outlook outlook;
  TINE_FIELDS(fork, children, remake, suspects, awaited)
  TINE_ADDED_FIELDS(outlook)
  bool Valid() const {
    return fork && std::ranges::all_of(children, [&](const Assignment& child) { return child.index < fork->count; });
  }
};

// What an attempt shows of where its siblings had best run.
struct DataUse {
  std::uint32_t bytes = 0;  // That it made, or read and no sibling on its node had just read.
  Duration waited{};        // For other nodes.
  TaskId parent;            // Its own, if that made most of what it read. A node of level 9 may name another task.
  bool reads_little = false;  // Beside what it made. So to run it again would need next to nothing of other nodes.
  TINE_FIELDS(bytes, waited, parent)
  TINE_ADDED_FIELDS(reads_little)
};

struct Finished {
  TaskId task;
  std::uint32_t first_child = 0;  // With the task's parent, names its fork.
  Fingerprint fork{};
  std::vector<Range> grants;
  Ending ending;
  Duration took{};           // Zero if it was only remembered.
  std::uint16_t age_ms = 0;  // How long it had waited to be reported. Only the timeline needs this.
  DataUse data;
  TINE_FIELDS(task, first_child, fork, grants, ending, took, age_ms, data)
  bool Valid() const { return !task.empty() && first_child <= task.number() && task.number() < UINT32_MAX; }
};

inline Finished FinishedOf(const TaskSpec& spec, Answer answer, Duration took) {
  return {spec.id(),        spec.fork->first_child, FingerprintOf(EncodeFixed(spec.fork)),
          spec.heap_grants, std::move(answer),      took};
}

// Leased, but it waited too long for a slot.
struct Returned {
  TaskId task;
  TINE_FIELDS(task)
};

// The end of a node's reply to Recall.
struct Recalled {
  TaskId task;
  std::vector<TaskId> deeper;  // The task's children whose own descendants the node has run.
  TINE_FIELDS(task, deeper)
};

// The node's disk has a checkpoint of the task. Of two checkpoints, the one with more work is the later.
struct Checkpointed {
  TaskId task;
  NodeId node{};
  Duration work{};
  TINE_FIELDS(task, node, work)
  bool Valid() const { return !task.empty(); }
};

using ReportItem = std::variant<Finished, Returned, Recalled, Checkpointed>;

// From worker to owner. It is also the worker's heartbeat.
struct Report {
  std::vector<ReportItem> items;
  std::uint64_t through = 0;          // To be echoed. Zero if there are no items.
  std::vector<TaskId> holding;        // All else that the worker owes this owner.
  Progress progress;                  // So that a lead's counts are whole when the last result arrives.
  bool crawling = false;              // Its tasks get only a small share of a processor.
  Duration still{};                   // See Link::still.
  std::map<TaskId, Duration> worked;  // Of those that it holds, where Claims::WorkOf gives any.
  TINE_FIELDS(items, through, holding, progress, crawling, still)
  TINE_ADDED_FIELDS(worked)
  bool Valid() const { return std::ranges::none_of(holding, &TaskId::empty); }
};

struct Receipt {
  std::uint64_t through = 0;
  std::vector<TaskId> unwanted;
  std::vector<TaskId> critical;  // The run cannot end until these do.
  std::vector<TaskId> awaited;   // See Tasks::IsAwaited.
  TINE_FIELDS(through, unwanted, critical, awaited)
};

// "I am running this task again: report its children to me from now on, those that you have finished too."
struct Recall {
  TaskId task;
  RunTicket ticket;  // This may be the first news of a new lead.
  TINE_FIELDS(task, ticket)
  bool Valid() const { return !task.empty(); }
};

// The blobs that an attempt made.
struct MadeBlobs {
  static constexpr std::uint64_t kMostListedBytes = 2 << 20;

  std::vector<Hash> hashes;  // None, if there are more bytes than the above.
  std::uint64_t size_bytes = 0;
  TINE_FIELDS(hashes, size_bytes)

  void Add(const Hash& hash, std::size_t blob_bytes) {
    size_bytes += sizeof hash + blob_bytes;
    size_bytes <= kMostListedBytes ? hashes.push_back(hash) : hashes.clear();
  }
};

struct Spare {
  Finished result;
  MadeBlobs made;  // Empty unless they are worth copying.
  TINE_FIELDS(result, made)
  bool Valid() const {
    return std::holds_alternative<Answer>(result.ending) && made.size_bytes <= MadeBlobs::kMostListedBytes;
  }
};

// From a lead: "these are results that I made myself; report them too, if my successor recalls the root's children."
struct Keep {
  RunTicket ticket;
  std::vector<Spare> spares;
  std::vector<Bytes> blobs;  // Those that the spares list, as far as the lead still had them.
  TINE_FIELDS(ticket, spares, blobs)
};

// Checkpoints. See CheckpointCopies.

// "Copy this from me, unless you have it."
struct KeepCheckpoint {
  RunTicket ticket;
  TaskId task;
  Duration work{};
  TINE_FIELDS(ticket, task, work)
  bool Valid() const { return !task.empty(); }
};

struct CheckpointKept {
  TaskId task;
  std::optional<Duration> work;  // Nothing, if the sender cannot keep it.
  TINE_FIELDS(task, work)
  bool Valid() const { return !task.empty(); }
};

// From an owner. A later one stays.
struct DropCheckpoint {
  TaskId task;
  Duration most_work{};
  TINE_FIELDS(task, most_work)
};

// Between a run's lead and its crew, the nodes that have worked on it.

struct Pulse {
  Progress progress;
  std::uint32_t crew_known = 0;
  std::optional<Error> abort;
  Timeline timeline;  // Of the children of this node's forks, since its last pulse.
  Duration still{};   // See Link::still.
  TINE_FIELDS(progress, crew_known, abort, timeline, still)
};

struct Roster {
  std::uint32_t first = 0;
  std::vector<NodeId> crew;  // From position `first` on.
  std::uint32_t stalls = 0;  // In this epoch. When it rises, every attempt is stopped.
  TINE_FIELDS(first, crew, stalls)
};

// Asks for a Pulse at once.
struct RollCall {
  TINE_FIELDS()
};

// The reply to anything from an earlier epoch.
struct NewEpoch {
  RunTicket ticket;
  TINE_FIELDS(ticket)
};

struct End {
  TINE_FIELDS()
};

// Finding blobs. The reply to a Want is the blob itself, which the driver carries, or a Hint.

struct Want {
  Ref ref;
  std::uint64_t serial = 0;
  // The origin or its ancestor, which the receiver is thought to have run. Empty: it is asked as the lead.
  TaskId via;
  bool via_ended = false;  // It is thought to have run it to its end, so an attempt that is under way is no answer.
  bool as_peer = false;    // Or it is asked only because it asked for this blob before.
  // The next task from `via` towards the origin, if asking there failed.
  std::optional<Location> failed;
  bool denied = false;  // It failed by a denial rather than by silence.
  // If not 0, the receiver is to fetch the blob for a sender that is cut off from it. It counts the hops so far.
  std::uint8_t relay = 0;
  bool guess = false;  // No task has to have it, so no attempt is stopped for it.
  // The origin's child that waits for it, or whose descendant does. An attempt that has forked that child has made it.
  std::optional<std::uint32_t> reader;
  Duration lag{};  // If `failed` is only slow: how long its blobs take. From level 11 on.
  TINE_FIELDS(ref, serial, via, via_ended, as_peer, failed, denied, relay, guess, reader)
  TINE_ADDED_FIELDS(lag)
  bool Valid() const { return via.Contains(ref.origin); }
};

struct Hint {
  enum class Kind : std::uint8_t {
    kLocated,  // `location` is one step nearer to the origin.
    kTryPeer,  // `location.node` has the blob, or soon will.
    kParked,   // The blob is on its way here, and will be passed on.
    kWait,     // It is being made: ask again.
    kDenied,   // This node has neither the blob nor news of it.
    kLast = kDenied,
  };
  Hash hash;
  std::uint64_t serial = 0;
  Kind kind = Kind::kWait;
  Location location;
  std::vector<Location> siblings;  // Unasked for, and so perhaps out of date.
  TINE_FIELDS(hash, serial, kind, location, siblings)
};

// About no run in particular.

// To a suspect, which answers with Alive.
struct Probe {
  TINE_FIELDS()
};

struct Alive {
  TINE_FIELDS()
};

struct SlotTime {
  Duration all{};
  Duration at_home{};  // The part that was had on nodes where the user had work waiting that no other node was taking.
  TINE_FIELDS(all, at_home)
};
using SlotTimes = std::map<std::string, SlotTime>;  // By user.

// What children are expected to have left to do, whether they are pending or lent. Only for people to look at.
struct Remainder {
  static constexpr Duration kMost = std::chrono::years(100);

  Duration work{};
  Duration longest{};
  TINE_FIELDS(work, longest)
  bool operator==(const Remainder&) const = default;
  bool Valid() const { return std::min(work, longest) >= Duration() && std::max(work, longest) <= kMost; }
  void Add(const Remainder& more) { *this = {std::min(work + more.work, kMost), std::max(longest, more.longest)}; }
};

// Of one node, or of all that are busy.
struct Load {
  Duration work{};  // See Outlook.
  std::uint32_t slots = 0;
  std::uint64_t most_bytes = 0;  // The largest Room.
  Remainder remainder;
  std::uint32_t speed_percent = 0;  // Of a processor, for each task: see Speed and UsualSpeed. Zero if unknown.
  TINE_FIELDS(work, slots, most_bytes)
  TINE_ADDED_FIELDS(remainder, speed_percent)
  bool operator==(const Load&) const = default;

  // For how long the work will keep the slots busy.
  Duration horizon() const { return work / std::max(slots, 1U); }
  // Whether that task may end after all the work, unless it starts now.
  bool IsPressing(const Effort& task) const;
};

// The slots that one user's tasks are in.
struct Holding {
  std::uint32_t slots = 0;
  std::uint32_t weight = 1;
  std::int32_t lowest_priority = INT32_MAX;
  TINE_FIELDS(slots, weight, lowest_priority)
  bool operator==(const Holding&) const = default;
};
using Holdings = std::map<std::string, Holding>;  // By user.

// Of slots on one node, from one user to another, by preemption.
struct Transfer {
  std::string giver;
  std::string taker;
  std::uint32_t takers_weight = 1;
  std::uint32_t slots = 0;
  TINE_FIELDS(giver, taker, takers_weight, slots)
  bool operator==(const Transfer&) const = default;
};

// A run whose lead has children waiting for slots. See JobQueue.
struct Posting {
  RunId run{};
  Epoch epoch{};
  std::shared_ptr<const RunTicket> ticket;  // Null if the receiver has said that it has it.
  bool urgent = false;                      // As in Invite.
  Outlook outlook;
  std::uint32_t backlog = 0;  // How many more nodes could be kept busy.
  TINE_FIELDS(run, epoch, ticket, urgent, outlook, backlog)
  bool Valid() const {
    return (!ticket || (ticket->run == run && ticket->epoch == epoch)) && outlook.work >= Duration();
  }
};

struct QueueRequest {
  std::vector<Posting> postings;
  std::vector<std::pair<RunId, Epoch>> known;  // The sender has their tickets.
  std::uint64_t draw = 0;                      // With another, it is offered other runs.
  TINE_FIELDS(postings, known, draw)
};

struct QueueReply {
  std::vector<RunId> posted;
  std::vector<Posting> offers;  // Each stands for an Invite from its lead.
  TINE_FIELDS(posted, offers)
};

// See Shares.
struct Spent {
  SlotTimes times;
  Load load;
  Holdings held;
  std::optional<Transfer> wish;
  std::optional<QueueRequest> queue;
  std::optional<NodeId> author;  // If it goes through a relay.
  TINE_FIELDS(times)
  TINE_ADDED_FIELDS(load, held, wish, queue, author)
};

struct Totals {
  SlotTimes times;
  Load load;
  Holdings held;
  std::optional<Transfer> grant;
  std::optional<QueueReply> queue;
  std::optional<NodeId> addressee;  // If it is for the receiver to pass on.
  TINE_FIELDS(times)
  TINE_ADDED_FIELDS(load, held, grant, queue, addressee)
};

struct Message {
  using Body =
      std::variant<Invite, Pull, NoWork, Lease, Report, Receipt, Recall, Pulse, Roster, RollCall, NewEpoch, End, Want,
                   Hint, Keep, Probe, Alive, Spent, Totals, KeepCheckpoint, CheckpointKept, DropCheckpoint>;
  RunId run{};
  Epoch epoch{};
  Body body;
  TINE_FIELDS(run, epoch, body)
};

}  // namespace tine::schedule
