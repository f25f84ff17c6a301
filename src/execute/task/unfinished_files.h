#pragma once

#include "execute/task/outbox.h"
#include "execute/task/step_record.h"
#include "execute/task/test_part.h"
#include "execute/task/test_view.h"

namespace tine {

// A running test's text and files, as they would be if it ended now. Reading them changes nothing. What it is given
// must outlive it, and the test must stand still meanwhile.
class UnfinishedFiles {
 public:
  UnfinishedFiles(const TestPart& test, OutFiles& files, TaskBlobs& blobs, EarlierText earlier = {})
      : test_(test), files_(files), blobs_(blobs), earlier_(std::move(earlier)) {}

  // What the test has written, but its node has yet to take.
  Result<> AddOutbox(const OutboxContents& outbox);
  Result<> AddText(const OutboxContents::Text& text);
  // For a step, whose files are not yet the test's.
  void KeepToText() { has_only_text_ = true; }

  Result<ViewOfTest> View(const TestLook& look);

 private:
  // Some of a file's bytes, which follow those of the piece before.
  struct Piece {
    std::uint64_t size = 0;
    std::function<Result<Bytes>(std::uint64_t offset, std::uint64_t size)> read;
  };
  using File = std::vector<Piece>;

  static std::uint64_t SizeOf(const File& file);
  static Result<Bytes> Read(const File& file, std::uint64_t offset, std::uint64_t most_bytes);
  static Result<Bytes> ReadWithoutMiddle(const File& file, std::uint64_t most_bytes);

  Result<ViewOfTest> ViewWhole();
  Result<std::optional<File>> Open(const std::string& name);
  Result<std::optional<Piece>> OpenOwn(const std::string& name);
  Result<Bytes> ReadOwn(const std::string& name, std::uint64_t offset, std::uint64_t size);
  // Its logs, or else its other files; the smallest first.
  Result<std::vector<std::pair<std::string, File>>> List(bool logs, std::size_t most);

  const TestPart& test_;
  OutFiles& files_;
  TaskBlobs& blobs_;
  const EarlierText earlier_;
  std::vector<OutboxContents::FileChange> changes_;
  std::map<std::string, std::uint64_t> text_ends_;  // By scratch file, with those.
  bool has_only_text_ = false;
};

// Whether it may be shown only once the input log makes every other attempt write the same.
bool NeedsCommit(const TestLook& look, const ViewOfTest& view);

// For a bench, from the record of its `before`, if it has one.
EarlierText TextOfBefore(const std::optional<StepRecord>& before);

}  // namespace tine
