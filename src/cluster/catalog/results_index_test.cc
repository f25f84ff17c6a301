#include "cluster/catalog/results_index.h"

#include <gtest/gtest.h>

#include "base/format_versions.h"
#include "data/store/memory_blobs.h"

namespace tine {
namespace {

class CountingBlobs : public MemoryBlobs {
 public:
  Result<Blob> Get(const Ref& ref) override {
    Blob blob = TRY(MemoryBlobs::Get(ref));
    read_bytes_ += blob.bytes().size();
    return blob;
  }
  std::uint64_t read_bytes() const { return read_bytes_; }

 private:
  std::uint64_t read_bytes_ = 0;
};

FileRef AnyFile(std::uint64_t number) { return {number + 1, HashValues("any", number)}; }

SavedResults ResultsOf(std::uint32_t tests) {
  SavedResults results{{.status = RunStatus::kOk, .output_hash = AnyFile(0).root}, AnyFile(1)};
  RunRecord& record = results.record;
  record.stats.timeline = AnyFile(2);
  record.tests = AnyFile(3);
  for (std::uint32_t pack = 0; pack < 200; ++pack) record.packs.push_back({AnyFile(pack + 4), 1});
  for (std::uint32_t test = 0; test < tests; ++test) {
    record.files[fmt::format("t{}/log", test)] = AnyFile(test + 1000);
    record.files[fmt::format("t{}/stderr.log", test)] = {};
  }
  for (const auto& [name, file] : record.files)
    record.pack_numbers.push_back(file.size % 5000 == 0 ? 0 : file.size % 200 + 1);
  return results;
}

auto FilesUnder(const RunRecord& record, const std::string& prefix) {
  std::map<std::string, std::pair<FileRef, std::uint32_t>> files;
  for (std::size_t place = 0; const auto& [name, file] : record.files) {
    const std::uint32_t pack_number = record.PackNumberAt(place++);
    if (name.starts_with(prefix)) files[name] = {file, pack_number};
  }
  return files;
}

std::vector<FileRef> StoredFiles(const SavedResults& results) {
  return Manifest{.record = results.record, .input_log = results.input_log}.Files();
}

TEST(ResultsIndex, GivesWhatTheWholeRecordWouldWhicheverReleaseWroteIt) {
  const SavedResults results = ResultsOf(5000);
  std::vector<std::string> prefixes = {"", "a", "t", "t1", "t17", "t17/", "t17/log", "t17/logs", "t999/stderr.log",
                                       "u"};
  for (std::size_t place = 0; const auto& [name, file] : results.record.files) {
    if (++place % 1024 <= 2) prefixes.push_back(name);  // Around each page's end.
  }
  MemoryBlobs blobs;
  for (const FileRef& file : {*results.Save(blobs), *WriteFile(blobs, Encode(kCatalogFormat, results))}) {
    EXPECT_EQ(Encode(LoadAndCheckResults(blobs, file).value().record), Encode(results.record));
    EXPECT_EQ(StoredFiles(LoadResultsOutline(blobs, file).value()), StoredFiles(results));
    for (const std::string& prefix : prefixes) {
      const RunRecord some = LoadResultsUnder(blobs, file, prefix).value().record;
      EXPECT_EQ(FilesUnder(some, prefix), FilesUnder(results.record, prefix)) << prefix;
      EXPECT_EQ(some.output_hash, results.record.output_hash);
    }
  }
}

TEST(ResultsIndex, OneTestsFilesCostASmallPartOfTheRecord) {
  CountingBlobs blobs;
  const FileRef file = ResultsOf(60'000).Save(blobs).value();
  EXPECT_EQ(LoadResultsUnder(blobs, file, "t31415/").value().record.files.size(), 2U);
  EXPECT_LT(blobs.read_bytes(), file.size / 10);
}

TEST(ResultsIndex, AnOutlineThatDisagreesWithItsRecordIsRefused) {
  MemoryBlobs blobs;
  SavedResults changed = SavedResults::Load(blobs, ResultsOf(5000).Save(blobs).value()).value();
  changed.record.tests = AnyFile(999);
  EXPECT_FALSE(LoadAndCheckResults(blobs, WriteFile(blobs, Encode(kCatalogFormat, changed)).value()));
}

TEST(ResultsIndex, NoPageThatDisagreesWithItsRecordIsAccepted) {
  const Bytes sound = EncodeResults(ResultsOf(1500));
  MemoryBlobs blobs;
  ASSERT_TRUE(LoadAndCheckResults(blobs, WriteFile(blobs, sound).value()));
  const std::size_t index_bytes = sound.size() - Encode(kCatalogFormat, ResultsOf(1500)).size();
  for (std::size_t place = 0; place < index_bytes; place += 23) {
    Bytes forged = sound;
    forged[place] ^= 1;
    MemoryBlobs source;
    const FileRef file = WriteFile(source, forged).value();
    const Result<SavedResults> whole = LoadAndCheckResults(source, file);
    if (!whole) continue;
    const Result<SavedResults> some = LoadResultsUnder(source, file, "t");
    ASSERT_TRUE(some && FilesUnder(some->record, "t") == FilesUnder(whole->record, "t")) << "byte " << place;
  }
}

}  // namespace
}  // namespace tine
