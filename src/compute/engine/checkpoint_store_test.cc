#include "compute/engine/checkpoint_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr RunId kRun{7};
constexpr std::size_t kBlobBytes = 64 << 10;

class CheckpointStoreTest : public ::testing::Test {
 protected:
  void SetUp() override { fs::create_directories(folder_); }
  void TearDown() override { fs::remove_all(folder_); }

  // Of the blobs that are filled with `first` and the next `count` - 1 values.
  void Write(CheckpointStore::Work work, int first, int count) {
    const auto writer = store_.BeginWriting(name_);
    for (int value = first; value < first + count; ++value) {
      const Bytes blob(kBlobBytes, value);
      if (!writer->Retain(HashBytes(blob))) ASSERT_TRUE(writer->Add(HashBytes(blob), blob));
    }
    ASSERT_TRUE(writer->Finish({}, {.work = work}));
  }

  // Returns how many blobs' worth it read.
  Result<std::size_t> CopyToHolder() {
    std::size_t read_bytes = 0;
    const ReadExtents read = TRY(store_.Open(name_));
    const auto count = [&](std::span<const Extent> extents) {
      for (const Extent& extent : extents) read_bytes += extent.size_bytes;
      return read(extents);
    };
    TRY(holder_.BeginWriting(name_)->Copy(count));
    return read_bytes / kBlobBytes;
  }

  fs::path file() const { return *fs::directory_iterator(folder_ / "own"); }

  const fs::path folder_ = fs::path(::testing::TempDir()) / fmt::format("checkpoints-{}", getpid());
  const CheckpointStore::Name name_{kRun, TaskId::Root().Child(TaskId::kSecondTry + 3)};
  CheckpointStore store_{folder_ / "own"};
  CheckpointStore holder_{folder_ / "holder"};
};

TEST_F(CheckpointStoreTest, ACopyMovesOnlyWhatHasChanged) {
  Write(1s, 0, 50);
  EXPECT_EQ(CopyToHolder(), 50);
  for (int first = 10; first < 100; first += 10) {
    Write(first * 1s, first, 50);
    EXPECT_EQ(CopyToHolder(), 10);
  }
  EXPECT_EQ(holder_.List(kRun).at(name_.second), 90s);
}

TEST_F(CheckpointStoreTest, WhatIsSupersededLeavesTheDisk) {
  for (int first = 0; first < 200; first += 5) {
    Write(1s, first, 10);
    EXPECT_EQ(store_.size_bytes(), fs::file_size(file()));
    EXPECT_LT(store_.size_bytes(), 25 * kBlobBytes);
  }
  store_.Remove(name_, 0s);
  EXPECT_EQ(store_.List(kRun).size(), 1);
  store_.RemoveRun(kRun);
  EXPECT_EQ(store_.size_bytes(), 0);
  EXPECT_TRUE(fs::is_empty(folder_ / "own"));
}

TEST_F(CheckpointStoreTest, OneThatIsGivenUpLeavesTheLastForTheNextProcess) {
  Write(5s, 0, 10);
  const std::uint64_t size_bytes = store_.size_bytes();
  ASSERT_TRUE(store_.BeginWriting(name_)->Add({}, Bytes(kBlobBytes)));
  EXPECT_EQ(store_.size_bytes(), size_bytes);
  const CheckpointStore restarted(folder_ / "own");
  EXPECT_EQ(restarted.List(kRun).at(name_.second), 5s);
  EXPECT_EQ(restarted.size_bytes(), size_bytes);
}

TEST_F(CheckpointStoreTest, ADamagedOneDoesNotReplaceAWholeCopy) {
  Write(1s, 0, 1);
  ASSERT_TRUE(CopyToHolder());
  for (const double where : {0.0, 0.5, 0.9999}) {
    store_.Remove(name_);
    Write(2s, 1, 4);
    const auto offset = static_cast<std::uint64_t>(where * static_cast<double>(fs::file_size(file())));
    ASSERT_TRUE(Fd::Open(file(), O_WRONLY)->WriteAt(offset, AsBytes("wrong")));
    EXPECT_FALSE(CopyToHolder());
    EXPECT_EQ(holder_.List(kRun).at(name_.second), 1s);
  }
}

}  // namespace
}  // namespace tine::engine
