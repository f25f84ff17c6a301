#pragma once

#include "compute/schedule/indexes.h"
#include "execute/task/cancelled_test.h"
#include "runs/run/publication.h"

namespace tine {

// All that readers have been shown of the logs of tests that have not ended. It is saved with the run's progress. Only
// the latest bytes are in memory. See journal/live-tests.md. Not thread-safe.
class ShownText {
 public:
  using Version = std::uint64_t;
  // Where the rest is. Each test gets a sink, which it drops once its result is saved. `source` reads them all.
  struct Store {
    std::function<std::shared_ptr<BlobSink>()> open_sink;
    BlobSource* source = nullptr;

    // It must outlive the ShownText.
    static Store In(BlobSink& sink, BlobSource& source);
  };

  explicit ShownText(Store store) : store_(std::move(store)) {}

  Result<> Load(std::span<const ShownPiece> pieces, BlobSource& source);
  // It first forgets the tests whose results are saved. What may still grow goes to `sink`, and the rest to its store.
  Result<std::vector<ShownPiece>> Write(const schedule::Indexes& saved_tests, BlobSink& sink);

  // Returns a version if what is written must be saved before the view is shown. Give it to NoteSaved once that is so.
  std::optional<Version> Add(std::uint32_t test, const TestLook& look, const ViewOfTest& view);
  void NoteSaved(std::uint32_t test, Version version);
  // Leaves the view only those bytes that are known to be saved, and says whether there are any.
  bool KeepSaved(std::uint32_t test, const TestLook& look, ViewOfTest& view) const;

  // The first byte from `offset` on that it lacks.
  std::uint64_t FindGap(std::uint32_t test, const std::string& log, std::uint64_t offset) const;
  std::uint64_t size_bytes() const;
  std::uint64_t bytes_in_memory() const;

  // What a test that is cancelled by itself leaves: its parting look, and all that has been shown. kBadInput if that is
  // too much for the input log.
  Result<Cancellation> Complete(std::uint32_t test, ViewOfTest parting, bool may_compress) const;

  // Where an aborted run's record is written. That may take so much of whole files that are only in `Salvage::blobs`.
  struct Destination {
    BlobSink& sink;
    std::uint64_t room_bytes = 0;
  };
  // The same for each unfinished test of an aborted run. It uses the whole files that `salvage.packed` has.
  Result<> AddTo(Salvage& salvage, const ViewsOfTests& parting, Destination to) const;

 private:
  struct Piece {
    Bytes bytes;     // While it may grow.
    FileRef sealed;  // After that, in the store.
    std::uint64_t size() const { return bytes.size() + sealed.size; }
  };
  using Pieces = std::map<std::uint64_t, Piece>;  // By offset. No two overlap.
  struct Log {
    Pieces pieces;
    std::uint64_t saved_bytes = 0;  // From its start.
  };
  struct Test {
    std::string name;
    std::map<std::string, Log> logs;
    std::shared_ptr<BlobSink> sink;
    Version version = 0;
    bool is_saved = true;
  };

  static std::uint64_t FindGap(const Pieces& pieces, std::uint64_t offset);
  static std::uint64_t EndOf(const Pieces& pieces);
  // Whether it lacked any of them. They must agree with those that it has.
  static bool Insert(Pieces& pieces, std::uint64_t offset, ByteView bytes);
  bool Agrees(const Pieces& pieces, std::uint64_t offset, ByteView bytes) const;
  Result<> Seal(Test& test, bool all);
  // The log, with what a parting look has of it, and a note in place of each gap.
  Result<> ReadWith(Pieces pieces, const ViewOfTest& parting, const std::string& name, const TakeBytes& take) const;
  Result<std::map<std::string, FileRef>> WriteFilesOf(std::uint32_t test, const ViewOfTest& parting, Salvage& salvage,
                                                      BlobSink& memory, Destination& to) const;
  const Log* Find(std::uint32_t test, const std::string& log) const;

  Store store_;
  std::map<std::uint32_t, Test> tests_;
  Version last_version_ = 0;
};

}  // namespace tine
