#include "compute/engine/program_cache.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "base/error_code.h"
#include "base/small_file.h"
#include "compute/engine/kept_program.h"
#include "data/store/memory_blobs.h"
#include "execute/program/testing/specimen.h"

namespace tine::engine {
namespace {

// Has the specimen program, and counts how often its end is read.
class Source : public BlobSource {
 public:
  Result<Blob> Get(const Ref& ref) override {
    if (ref.hash == last_chunk_) ++readings;
    if (on_get) TRY(on_get());
    return blobs_.Get(ref);
  }

 private:
  MemoryBlobs blobs_;

 public:
  const FileRef file = WriteFile(blobs_, SpecimenFile()).value();
  std::atomic<int> readings = 0;
  std::function<Result<>()> on_get;

 private:
  const Hash last_chunk_ = FileReader(blobs_, file).ChunkRef(file.chunk_count() - 1)->hash;
};

TEST(ProgramCache, RunsThatStartTogetherShareOneLoading) {
  constexpr int kRuns = 8;
  ProgramCache cache;
  Source source;
  std::latch started(kRuns);
  source.on_get = [&] { return started.wait(), Result<>(); };
  std::vector<std::future<std::shared_ptr<const Program>>> runs(kRuns);
  for (auto& run : runs) {
    run = std::async(std::launch::async,
                     [&] { return started.count_down(), cache.Get(source.file, source, 1, {}).value(); });
  }
  std::set<std::shared_ptr<const Program>> programs;
  for (auto& run : runs) programs.insert(run.get());
  EXPECT_EQ(programs.size(), 1);
  Source alone;
  ASSERT_TRUE(ProgramCache().Get(alone.file, alone, 1, {}));
  EXPECT_GT(alone.readings, 0);
  EXPECT_EQ(source.readings, alone.readings);
}

TEST(ProgramCache, AProgramIsForgottenOnlyWhenNoRunUsesIt) {
  ProgramCache cache;
  Source source;
  auto used = cache.Get(source.file, source, 1, {}).value();
  cache.ForgetUnused();
  EXPECT_EQ(cache.Get(source.file, source, 1, {}).value(), used);
  const std::weak_ptr<const Program> seen = std::exchange(used, nullptr);
  EXPECT_FALSE(seen.expired());
  cache.ForgetUnused();
  EXPECT_TRUE(seen.expired());
}

TEST(ProgramCache, OneRunsFailureToReadItIsNotAnothers) {
  ProgramCache cache;
  Source failing;
  Source sound;
  std::future<bool> other;
  failing.on_get = [&]() -> Result<> {
    other = std::async(std::launch::async, [&] { return cache.Get(sound.file, sound, 1, {}).has_value(); });
    return Fail(ErrorKind::kCancelled, "the run has been stopped");
  };
  EXPECT_FALSE(cache.Get(failing.file, failing, 1, {}));
  EXPECT_TRUE(other.get());
}

// Another program, as far as the cache can tell.
FileRef Variant(MemoryBlobs& blobs, std::size_t size) {
  Bytes file = SpecimenFile();
  file.resize(size);
  return WriteFile(blobs, file).value();
}

TEST(ProgramCache, AProgramThatDoesNotFitBesideThoseInUseIsRefusedUntilTheyAreNot) {
  using enum ProgramCache::Claim;
  ProgramCache cache(/*memory_bytes=*/100);
  MemoryBlobs blobs;
  const FileRef second = Variant(blobs, 300'000);
  auto first = cache.Get(Variant(blobs, 200'000), blobs, 8, {}, kWorker).value();
  EXPECT_EQ(cache.Get(second, blobs, 8, {}, kWorker).error().code, ErrorCode::kNoRoomForProgram);
  EXPECT_EQ(cache.Get(second, blobs, 8, {}, kRoot).error().code, ErrorCode::kNoRoomForProgram);
  EXPECT_TRUE(cache.Get(Variant(blobs, 400'000), blobs, 8, {}, kInsisting));
  first.reset();
  EXPECT_TRUE(cache.Get(second, blobs, 8, {}, kRoot));
}

TEST(ProgramCache, AProgramAndItsScanOutlastARestartAndNoDamageToThemIsBelieved) {
  namespace fs = std::filesystem;
  const fs::path folder = fs::temp_directory_path() / fmt::format("program-cache-test-{}", getpid());
  fs::create_directories(folder);
  MemoryBlobs blobs;
  MemoryBlobs none;
  const FileRef file = Variant(blobs, KeptProgram::kLeastBytes);
  const auto loads_right_code = [&](BlobSource& source) {
    const auto program = ProgramCache(UINT64_MAX, folder).Get(file, source, 1, {});
    return program && std::ranges::equal((*program)->segments()[1].bytes, Specimen()->segments()[1].bytes);
  };
  EXPECT_FALSE(loads_right_code(none));
  EXPECT_TRUE(loads_right_code(blobs));
  EXPECT_FALSE(KeptProgram(folder, file, none).FindScan().value_or(Program::Scan()).empty());
  EXPECT_TRUE(loads_right_code(none));
  for (const fs::path& kept : std::vector<fs::path>(fs::directory_iterator(folder / file.root.Hex()), {})) {
    std::string bytes = ReadSmallFile(kept).value();
    ++bytes.back();
    ASSERT_TRUE(WriteSmallFile(kept, bytes));
    EXPECT_EQ(loads_right_code(none), kept.filename() == "scan") << kept;
    EXPECT_TRUE(loads_right_code(blobs)) << kept;
  }
  KeptProgram::Trim(folder, KeptProgram::kLeastBytes);
  EXPECT_TRUE(loads_right_code(none));
  KeptProgram::Trim(folder, kChunkBytes);
  EXPECT_TRUE(fs::remove(folder));
}

}  // namespace
}  // namespace tine::engine
