#include "cluster/catalog/known_blobs.h"

#include <gmock/gmock.h>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

class KnownBlobsTest : public ::testing::Test {
 protected:
  // Of chunks that no other file has.
  FileRef NewFile(std::size_t chunks) {
    Bytes bytes;
    for (std::size_t i = 0; i < chunks; ++i) bytes.insert(bytes.end(), kChunkBytes, ++filling_);
    return WriteFile(blobs_, bytes).value();
  }
  std::vector<Hash> BlobsOf(const FileRef& file) { return FileReader(blobs_, file).ListBlobs().value(); }

  const User ann_{"ann"};
  const User bob_{"bob"};
  std::uint8_t filling_ = 0;
  MemoryBlobs blobs_;
  KnownBlobs known_{blobs_, /*capacity=*/32};
};

TEST_F(KnownBlobsTest, AUserHasAFileOnlyWithEveryBlobOfIt) {
  const FileRef file = NewFile(3);
  const std::vector<Hash> all = BlobsOf(file);
  for (const Hash& missing : all) {
    KnownBlobs known(blobs_, /*capacity=*/32);
    known.Add(ann_, all);
    std::vector<Hash> others = all;
    std::erase(others, missing);
    known.Add(bob_, others);
    EXPECT_TRUE(known.HasFile(ann_, file));
    EXPECT_FALSE(known.HasFile(bob_, file));
  }
}

TEST_F(KnownBlobsTest, AFileOfHashesIsNotTheFileThatItIndexes) {
  const FileRef file = NewFile(2);
  const FileRef index{2 * sizeof(Hash), file.root};
  known_.AddBlobsOf(bob_, std::array{index});
  EXPECT_TRUE(known_.HasFile(bob_, index));
  EXPECT_FALSE(known_.HasFile(bob_, file));
}

TEST_F(KnownBlobsTest, EveryBlobOfAReadableFileIsFoundWhateverHasBeenForgotten) {
  const std::array files = {NewFile(3), NewFile(12), NewFile(20), NewFile(70)};
  const Hash foreign = NewFile(1).root;
  for (const FileRef& file : files) {
    for (const Hash& blob : BlobsOf(file)) {
      if (known_.Has(ann_, blob)) continue;
      std::vector sought = {blob, foreign};
      known_.AddBlobsOf(ann_, files, &sought);
      EXPECT_THAT(sought, ::testing::ElementsAre(foreign));
    }
  }
}

TEST_F(KnownBlobsTest, AFloodCostsOnlyItsOwnUser) {
  const FileRef small = NewFile(3);
  const FileRef flood = NewFile(100);
  known_.Add(ann_, BlobsOf(small));
  known_.Add(bob_, BlobsOf(flood));
  EXPECT_TRUE(known_.HasFile(ann_, small));
  EXPECT_FALSE(known_.Has(bob_, flood.root));
}

TEST_F(KnownBlobsTest, ANewOwnerEndsWhatWasReadableButNotWhatWasSent) {
  const FileRef sent = NewFile(2);
  const FileRef read = NewFile(2);
  known_.Add(ann_, BlobsOf(sent));
  known_.AddBlobsOf(ann_, std::array{read});
  ASSERT_TRUE(known_.HasFile(ann_, read));
  known_.ForgetWhatWasReadable();
  EXPECT_TRUE(known_.HasFile(ann_, sent));
  EXPECT_FALSE(known_.HasFile(ann_, read) || known_.Has(ann_, read.root));
  known_.AddBlobsOf(ann_, std::array{read});
  EXPECT_TRUE(known_.HasFile(ann_, read));
}

}  // namespace
}  // namespace tine
