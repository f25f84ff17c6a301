#include "execute/task/file_tables.h"

#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

TEST(FileTables, AForksChildrenShareOneDecodingOfItsTable) {
  MemoryBlobs blobs;
  const FileRef file = WriteFile(blobs, Encode(FileTables::Table{{"r0/test7.log", {TaskId::Root().Child(7)}}})).value();
  FileTables tables;
  const auto first = tables.Read(file, TaskId::Root(), blobs).value();
  EXPECT_TRUE(first->contains("r0/test7.log"));
  MemoryBlobs nothing;
  EXPECT_EQ(tables.Read(file, TaskId::Root(), nothing), first);
}

}  // namespace
}  // namespace tine
