#pragma once

#include <set>

#include "base/mutex.h"
#include "execute/task/event.h"
#include "runs/run/salvage.h"

namespace tine {

// Some of a log that was shown while its test ran. See ShownText.
struct ShownPiece {
  // From level 11, as its `offset`: it is a whole file that the test left for a cancel.
  static constexpr std::uint64_t kLeft = UINT64_MAX;

  std::uint32_t test = 0;
  std::string test_name;
  std::string log;
  std::uint64_t offset = 0;
  FileRef bytes;
  TINE_FIELDS(test, test_name, log, offset, bytes)
};

// What a run's root has published, in this epoch or in an earlier one.
struct Published {
  RunRecord record;                       // Only its text, steps, warnings and names.
  std::uint32_t forked = 0;               // How many children the root has forked.
  std::vector<std::uint32_t> with_files;  // Of those that it has joined, the ranges [first, end) that WritesToFiles.
  std::vector<ChildRange> dropped;        // As in Salvage.
  std::vector<ShownPiece> shown;          // Not the root's, but kept by the same rule.
  TINE_FIELDS(record, forked, with_files)
  TINE_ADDED_FIELDS(dropped, shown)
  bool Valid() const { return with_files.size() % 2 == 0; }
};

// Builds that. A new lead begins with what the last one saved, and its root then publishes all of it again, which is
// passed over. So what a run shows never shrinks. Not thread-safe.
class Publication {
 public:
  // `source` has the blobs of the root's additions.
  Publication(BlobSource& source, BlobSink& sink) : sink_(sink), builder_(source, sink_) {}

  // Before any other call. After an error it has the start of `saved`.
  Result<> Resume(const Published& saved, BlobSource& source, const TextVisitor& visit);
  // Its text is all inline. After an error it stays as it was, rather than go on with a gap.
  void Add(const Transcript& addition, const TextVisitor& visit);
  // It may be called during any other call, and never blocks.
  void Witness(const std::vector<TaskEvent>& events);

  // As in Published. These too may be called at any time.
  std::uint32_t forked() const;
  std::vector<ChildRange> JoinedWithFiles() const;  // And those whose joins have yet to be witnessed.

  // The few blobs that only this record has are written to `sink`.
  Result<Published> SoFar(BlobSink& sink);
  // Those that this epoch's root has dropped, and those that earlier ones had.
  std::vector<ChildRange> AllDropped(std::vector<ChildRange> now) const;
  const RecordBuilder& builder() const { return builder_; }
  // The first error in adding to it.
  const Result<>& state() const { return state_; }
  // The engine knows only what its own root has published and joined. This allows for earlier epochs, and for what was
  // dropped after an error. The root of a list never `may_drop` a child.
  void Correct(Salvage& salvage, bool may_drop = true) const;

 private:
  struct Redirected : BlobSink {
    explicit Redirected(BlobSink& sink) : to(&sink) {}
    Result<Hash> Put(ByteView bytes) override { return to->Put(bytes); }
    BlobSink* to;
  };

  Result<> AddUnlessBroken(const Transcript& addition, const TextVisitor& visit);
  Transcript WithoutRepeats(const Transcript& addition);
  void CorrectForEarlierEpochs(Salvage& salvage, bool may_drop) const;

  Redirected sink_;
  RecordBuilder builder_;
  Result<> state_;
  // After an error: whether it was the visitor that failed, and the children whose steps or text were dropped.
  bool was_refused_ = false;
  std::map<std::uint32_t, std::optional<std::string>> dropped_steps_;  // Each with its failure.
  std::set<std::uint32_t> dropped_text_;
  mutable Mutex mutex_;
  std::uint32_t forked_ GUARDED_BY(mutex_) = 0;
  std::set<std::uint32_t> with_files_ GUARDED_BY(mutex_);
  // A join's step and its event come by separate calls. These are the children of which only one has come.
  std::set<std::uint32_t> with_step_only_ GUARDED_BY(mutex_);
  std::set<std::uint32_t> with_event_only_ GUARDED_BY(mutex_);

  // Of earlier epochs: what this one's root has yet to publish, and the children that were joined.
  bool has_resumed_ = false;
  std::uint64_t text_bytes_ahead_ = 0;
  std::uint64_t steps_ahead_ = 0;
  std::uint64_t warnings_ahead_ = 0;
  std::uint64_t names_ahead_ = 0;
  std::map<std::uint32_t, TextPosition> text_ahead_by_child_;
  struct EarlierJoin {
    std::uint64_t step = 0;
    std::uint32_t child = 0;  // Its number says which try it was.
    bool conflicted = false;
  };
  std::map<std::uint32_t, EarlierJoin> joined_earlier_;
  std::vector<ChildRange> dropped_earlier_;
};

}  // namespace tine
