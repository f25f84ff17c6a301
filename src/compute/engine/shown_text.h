#pragma once

#include "compute/schedule/indexes.h"
#include "execute/task/test_view.h"
#include "runs/run/publication.h"

namespace tine {

// What readers have been shown of the logs of tests that have not ended, as far as a stopped test has room for it.
// It is saved with the run's progress. See journal/live-tests.md. Not thread-safe.
class ShownText {
 public:
  // Of all tests together. No reply of a worker's may be over 128 MiB.
  static constexpr std::uint64_t kMostBytes = 96 << 20;
  using Version = std::uint64_t;

  Result<> Load(std::span<const ShownPiece> pieces, BlobSource& source);
  // It first forgets the tests whose results are saved.
  Result<std::vector<ShownPiece>> Write(const schedule::Indexes& saved_tests, BlobSink& sink);

  // Returns a version if what is written must be saved before the view is shown. Give it to NoteSaved once that is so.
  std::optional<Version> Add(std::uint32_t test, const TestLook& look, const ViewOfTest& view);
  void NoteSaved(std::uint32_t test, Version version);
  // Leaves the view only those bytes that are known to be saved, and says whether there are any.
  bool KeepSaved(std::uint32_t test, const TestLook& look, ViewOfTest& view) const;
  std::uint64_t EndOf(std::uint32_t test, const std::string& log) const;

  // What a stopped test leaves. That is its parting look, unless more of some log has been shown.
  ViewOfTest Complete(std::uint32_t test, ViewOfTest parting, std::uint64_t room_bytes) const;
  // The same for each unfinished test of an aborted run.
  Result<> AddTo(Salvage& salvage, const ViewsOfTests& parting) const;

 private:
  struct Log {
    std::map<std::uint64_t, Bytes> pieces;  // By offset, with a gap between any two.
    std::uint64_t saved_bytes = 0;          // From its start.
  };
  struct Test {
    std::string name;
    std::map<std::string, Log> logs;
    Version version = 0;
    bool is_saved = true;
  };

  static std::uint64_t SizeOf(const Test& test);
  static void Fit(Test& test, std::uint64_t room_bytes, bool is_exact);
  void FitAll();
  const Log* Find(std::uint32_t test, const std::string& log) const;

  std::map<std::uint32_t, Test> tests_;
  Version last_version_ = 0;
};

}  // namespace tine
