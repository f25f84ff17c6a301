#pragma once

#include "data/store/cache.h"
#include "execute/task/outbox.h"
#include "execute/task/step_record.h"
#include "execute/task/test_part.h"
#include "execute/task/test_view.h"

namespace tine {

// A running test's text and files, as they would be if it ended now. Reading them changes nothing. What it is given
// must outlive it, and the test must stand still meanwhile.
class UnfinishedFiles {
 public:
  using Reader = std::function<Result<Bytes>(std::uint64_t offset, std::uint64_t size)>;
  using TextEnds = std::map<std::string, std::uint64_t>;  // By scratch file.

  // Whole files are put in `cache`.
  UnfinishedFiles(const TestPart& test, OutFiles& files, TaskBlobs& blobs, RunCache& cache, EarlierText earlier = {})
      : test_(test), files_(files), blobs_(blobs), cache_(cache), earlier_(std::move(earlier)) {}

  // What the test has written, but its node has yet to take. If that has taken some, `ends` are from before.
  Result<> AddOutbox(const OutboxContents& outbox, TextEnds ends = {});
  Result<> AddText(const OutboxContents::Text& text);
  // Those bytes of a file are as `read` has them, from their start. They do not make it longer.
  void AddMapping(std::string name, std::uint64_t offset, std::uint64_t size, Reader read);
  // For a step, which names the test's files below that folder. They are seen only once it is stopped.
  void SetFolderOfStep(std::string folder) { folder_of_step_ = std::move(folder); }

  Result<ViewOfTest> View(const TestLook& look);

 private:
  // Some of a file's bytes, which follow those of the piece before.
  struct Piece {
    std::uint64_t size = 0;
    Reader read;
    std::string own_name;  // If it is one of `files_`.
  };
  using File = std::vector<Piece>;
  struct Mapping {
    std::string name;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    Reader read;
  };

  static std::uint64_t SizeOf(const File& file);
  static Result<Bytes> Read(const File& file, std::uint64_t offset, std::uint64_t most_bytes);

  Result<ViewOfTest> ViewWhole();
  // It costs by the chunks that are no blobs yet.
  Result<WholeFile> Seal(const File& file);
  // Whether the outbox or a mapping changes each of its chunks.
  std::vector<bool> FindChangedChunks(const std::string& name, std::uint64_t chunk_count) const;
  Result<std::optional<File>> Open(const std::string& name);
  Result<std::optional<Piece>> OpenOwn(const std::string& name);
  Result<Bytes> ReadOwn(const std::string& name, std::uint64_t offset, std::uint64_t size);
  // Its logs, or else its other files; the smallest first.
  Result<std::vector<std::pair<std::string, File>>> List(bool logs, std::size_t most);

  const TestPart& test_;
  OutFiles& files_;
  TaskBlobs& blobs_;
  RunCache& cache_;
  const EarlierText earlier_;
  std::vector<OutboxContents::FileChange> changes_;
  TextEnds text_ends_;  // With those.
  std::vector<Mapping> mappings_;
  std::optional<std::string> folder_of_step_;
};

// Whether it may be shown only once the input log makes every other attempt write the same.
bool NeedsCommit(const ViewOfTest& view);

// What a test leaves that was stopped just as it ended with that result.
ViewOfTest WholeViewOf(const TaskResult& result);

// For a bench, from the record of its `before`, if it has one.
EarlierText TextOfBefore(const std::optional<StepRecord>& before);

}  // namespace tine
