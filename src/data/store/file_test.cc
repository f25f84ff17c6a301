#include "data/store/file.h"

#include <gtest/gtest.h>

#include <set>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

TEST(File, HasOneRefHoweverItWasAppended) {
  for (const std::size_t size : {0UL, 1UL, kChunkBytes, kChunkBytes + 1, 3 * kChunkBytes - 1}) {
    Bytes bytes(size);
    for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::uint8_t>(i % 251);
    MemoryBlobs blobs;
    FileWriter writer(blobs);
    for (std::size_t at = 0; at < size; at += 1000) {
      ASSERT_TRUE(writer.Append(ByteView(bytes).subspan(at, std::min(1000UL, size - at))));
    }
    const FileRef file = std::move(writer).Finish().value();
    EXPECT_EQ(file, WriteFile(blobs, bytes).value());
    EXPECT_EQ(FileReader(blobs, file).ReadAll().value(), bytes);
  }
}

TEST(File, FindsEveryChunkUnderTwoLevelsOfIndex) {
  MemoryBlobs blobs;
  std::vector<Hash> chunks;
  for (int i = 0; i < 2049; ++i) chunks.push_back(blobs.Put(Encode(i)).value());
  const FileReader reader(blobs, IndexChunks(blobs, chunks, chunks.size() * kChunkBytes).value());
  for (std::size_t i = 0; i < chunks.size(); ++i) EXPECT_EQ(reader.ChunkRef(i).value().hash, chunks[i]);
  const std::vector<Hash> listed = reader.ListBlobs().value();
  EXPECT_EQ(std::set(listed.begin(), listed.end()).size(), blobs.size());
}

TEST(File, IsReadThroughWithLittleMoreThanOneReadOfEachChunk) {
  struct CountingBlobs : MemoryBlobs {
    Result<Blob> Get(const Ref& ref) override { return ++reads, MemoryBlobs::Get(ref); }
    int reads = 0;
  } blobs;
  const Hash chunk = blobs.Put(Bytes(kChunkBytes)).value();
  const FileReader reader(blobs, IndexChunks(blobs, std::vector(3000, chunk), 3000 * kChunkBytes).value());
  ASSERT_TRUE(reader.ForEachChunk([](ByteView) { return Result<>(); }));
  EXPECT_LT(blobs.reads, 3100);
}

TEST(File, ThatRepeatsItselfToAVastSizeCostsOnlyWhatIsStored) {
  MemoryBlobs blobs;
  FileRef file = WriteFile(blobs, Bytes(kChunkBytes)).value();
  for (int level = 0; level < 4; ++level) file = *IndexChunks(blobs, std::vector(2048, file.root), 2048 * file.size);
  const FileReader reader(blobs, file);
  EXPECT_EQ(reader.ListBlobs().value().size(), 1 + 4 * 2048);
  EXPECT_EQ(reader.ReadAll().error().kind, ErrorKind::kAbort);
}

}  // namespace
}  // namespace tine
