#include "execute/task/file_tables.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

TEST(FileTables, AForksChildrenShareOneDecodingOfItsTable) {
  MemoryBlobs blobs;
  const FileRef file = WriteFile(blobs, Encode(FileTables::Table{{"r0/test7.log", {TaskId::Root().Child(7)}}})).value();
  FileTables tables;
  const auto first = tables.Read(file, TaskId::Root(), blobs).value();
  EXPECT_TRUE(first->files.contains("r0/test7.log"));
  MemoryBlobs nothing;
  EXPECT_EQ(tables.Read(file, TaskId::Root(), nothing), first);
}

// Answers nobody until all have asked.
class Gate : public BlobSource {
 public:
  Gate(BlobSource& blobs, std::latch& all) : blobs_(blobs), all_(&all) {}
  Result<Blob> Get(const Ref& ref) override {
    if (all_ != nullptr) std::exchange(all_, nullptr)->arrive_and_wait();
    return blobs_.Get(ref);
  }

 private:
  BlobSource& blobs_;
  std::latch* all_;
};

// H110.
TEST(FileTables, ChildrenThatStartTogetherShareOneDecodingAndWaitForNoOthersRead) {
  FileTables::Table table;
  for (int i = 0; i < 10'000; ++i) table[fmt::format("test{}.log", i)] = {TaskId::Root()};
  MemoryBlobs blobs;
  const FileRef file = WriteFile(blobs, Encode(table)).value();
  FileTables tables;
  std::vector<std::shared_ptr<const FileTables::Inherited>> read(8);
  std::latch all(std::ssize(read));
  {
    std::vector<std::jthread> children;
    children.reserve(read.size());
    for (auto& own : read) {
      children.emplace_back([&] {
        Gate gate(blobs, all);
        own = tables.Read(file, TaskId::Root(), gate).value();
      });
    }
  }
  EXPECT_EQ(Encode(*read[0]), Encode(table));
  EXPECT_EQ(std::ranges::count(read, read[0]), std::ssize(read));
}

}  // namespace
}  // namespace tine
