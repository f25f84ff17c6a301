#pragma once

#include "compute/schedule/indexes.h"
#include "execute/task/test_view.h"
#include "runs/run/publication.h"

namespace tine {

// All that readers have been shown of the logs of tests that have not ended. It is saved with the run's progress. Only
// the latest bytes are in memory. Cancelled tests' files are saved with it. See journal/live-tests.md. Not thread-safe.
class ShownText {
 public:
  using Version = std::uint64_t;
  using Files = std::map<std::string, FileRef>;  // By name in a test's folder.
  using TakeBytes = std::function<Result<>(ByteView)>;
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

  // Where the files of stopped tests are written.
  struct Destination {
    BlobSink& sink;
    // It may take so much of whole files that are in no pack, which it then has to `read` from their nodes.
    std::uint64_t room_bytes = 0;
    std::function<Result<>(std::uint32_t test, const ViewOfTest&, const WholeFile&, const TakeBytes&)> read;
  };
  // What one test leaves: all that its node has of it, and all that has been shown. Nothing of it is lost for want of
  // room, but what is only in `parting.whole`.
  Result<Files> WriteFilesOf(std::uint32_t test, const ViewOfTest& parting, Destination to) const;
  // The same for each unfinished test of an aborted run. It uses the whole files that `salvage.packed` has.
  Result<> AddTo(Salvage& salvage, const ViewsOfTests& parting, Destination to) const;

  // For a cancel of the test: they are in `sink`, one of its store's, and are saved from now on. None forgets those.
  void KeepLeft(std::uint32_t test, std::string name, Files files, std::shared_ptr<BlobSink> sink);
  // Empty if nothing of it has been shown.
  std::string NameOf(std::uint32_t test) const { return tests_.contains(test) ? tests_.at(test).name : ""; }
  std::uint64_t BytesShownOf(std::uint32_t test) const;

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
    // Until the run ends, since the test's result may have to be made again.
    Files left;
    std::shared_ptr<BlobSink> sink_of_left;
  };

  static std::uint64_t FindGap(const Pieces& pieces, std::uint64_t offset);
  static std::uint64_t EndOf(const Pieces& pieces);
  // Whether it lacked any of them. They must agree with those that it has.
  static bool Insert(Pieces& pieces, std::uint64_t offset, ByteView bytes);
  bool Agrees(const Pieces& pieces, std::uint64_t offset, ByteView bytes) const;
  Result<> Seal(Test& test, bool all);
  bool Agrees(const Pieces& pieces, const ViewOfTest::Part& part) const;
  // Those from `end` on, with a note in place of each gap.
  Result<> ReadFrom(const Pieces& pieces, std::uint64_t end, const TakeBytes& take) const;
  // Nothing, if there is no room for the whole file or it cannot be read.
  std::optional<FileRef> WriteWhole(std::uint32_t test, const ViewOfTest& parting, const WholeFile& file,
                                    const Pieces& shown, PackedFiles& packed, Destination& to) const;
  // What has not been shown and is not whole goes to `rest`.
  Result<Files> WriteFilesOf(std::uint32_t test, const ViewOfTest& parting, PackedFiles& packed, BlobSink& rest,
                             Destination& to) const;
  const Log* Find(std::uint32_t test, const std::string& log) const;

  Store store_;
  std::map<std::uint32_t, Test> tests_;
  Version last_version_ = 0;
};

}  // namespace tine
