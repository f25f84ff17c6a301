#include "compute/engine/program_cache.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "data/store/memory_blobs.h"
#include "execute/program/testing/specimen.h"

namespace tine::engine {
namespace {

// Has the specimen program, and counts how often that is read.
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
  EXPECT_EQ(source.readings, 1);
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

}  // namespace
}  // namespace tine::engine
