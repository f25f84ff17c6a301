#pragma once

#include <map>

#include "compute/schedule/indexes.h"
#include "compute/schedule/link.h"

namespace tine::schedule {

// Within a run this names a fork, since every attempt at the parent makes the same ones. The root is the only child of
// the fork with no parent.
struct ForkId {
  TaskId parent;
  std::uint32_t first_child = 0;
  auto operator<=>(const ForkId&) const = default;

  static ForkId Of(const std::shared_ptr<const ForkSpec>& spec) {
    return spec ? ForkId{spec->parent, spec->first_child} : ForkId{};
  }
};

// In a map whose keys are ForkIds, the fork that `task` belongs to if it is there at all, or else an earlier one of the
// same parent.
auto FindForkOf(auto& forks, const TaskId& task) {
  const ForkId bound{task.Parent(), task.number()};
  const auto after = forks.upper_bound(bound);
  return after != forks.begin() && std::prev(after)->first.parent == bound.parent ? std::prev(after) : forks.end();
}

// What a node knows of one run's finished tasks: those it ran, and the children of those. It is kept until the run
// ends, to find blobs, to make them again, and to spare a parent's next attempt from redoing its children.
class Lineage {
 public:
  struct Record {
    Answer answer;  // Its bytes are null if there was no room to keep them.
    NodeId holder{};
    std::uint32_t generation = 1;
    bool spare = false;  // Kept for the holder's successor.
    bool is_restored =
        false;  // From a pack. So even if the holder is this node, it knows nothing of the task's children.
    Duration remake_time = Duration::max();  // What it took, if it reads little. Otherwise there is no telling.
  };

  struct Family {
    ForkId id;
    Fingerprint fingerprint{};
    std::shared_ptr<const ForkSpec> spec;  // Null for the root's, or if results came before the fork did.
    bool leased = false;                   // Another node has owned it.
    // By index, and by how many grants the child had.
    std::map<std::pair<std::uint32_t, std::uint32_t>, Record> records;
    std::map<std::uint32_t, std::vector<Range>> grants;  // By index: the longest list seen.

    const Record* Find(std::uint32_t index, std::size_t grant_count) const;
    std::vector<Range> Grants(std::uint32_t index, std::size_t count) const;
    TaskId ChildId(std::uint32_t index) const { return id.parent.Child(id.first_child + index); }
    Finished Remember(std::uint32_t index, std::size_t grant_count) const;
  };

  // A task that ran to its end, with all that is needed to run it again.
  struct Done {
    const Family* family;
    const Record* record;
    Assignment assignment;
  };

  explicit Lineage(Link& link) : link_(link) {}

  // These two abort the run, and return null or false, if what they are told differs from an earlier attempt's.
  Family* Learn(const std::shared_ptr<const ForkSpec>& spec);
  // `finished` holds an Answer. The first holder stands, unless this one is `preferred`.
  bool Note(const Finished& finished, NodeId holder, bool preferred);
  void KeepSpare(const Finished& finished, NodeId holder);
  void Restore(const Finished& finished, NodeId holder);
  // Keeps the records, but not their answers' bytes, whose room is not used again.
  void ShedAnswers();
  std::uint64_t answer_bytes() const { return answer_bytes_ - shed_bytes_; }

  std::optional<Done> FindDone(const TaskId& task) const;
  // The numbers of the children of every fork that `parent` is known to have made.
  Indexes ForkedBy(const TaskId& parent) const;
  // The answers that are kept of its children that ran to their ends.
  std::map<TaskId, Answer> EndedChildrenOf(const TaskId& parent) const;
  // The results that this node made, or keeps as spares, for the children of `parent`.
  std::vector<Finished> OwnResults(const TaskId& parent) const;
  // The children of `parent` for whose descendants this node has worked under another owner.
  std::vector<TaskId> ChildrenWithLeasesBelow(const TaskId& parent) const;

 private:
  Family* FindOrAdd(const ForkId& id, Fingerprint fingerprint);
  void AbortForDisagreement(const TaskId& task);

  Link& link_;
  std::map<ForkId, Family> families_;
  std::uint64_t answer_bytes_ = 0;
  std::uint64_t shed_bytes_ = 0;  // Of those.
};

}  // namespace tine::schedule
