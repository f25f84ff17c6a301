#include "base/task_id.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(TaskId, ParsesWhatItPrints) {
  const TaskId id = TaskId::Root().Child(17).Child(70000);
  EXPECT_EQ(id.ToString(), "0.17.70000");
  EXPECT_EQ(TaskId::Parse("0.17.70000"), id);
  for (const char* bad : {"", "1", "0.", "0..1", "0.x", "0.99999999999"}) EXPECT_FALSE(TaskId::Parse(bad)) << bad;
}

TEST(TaskId, SortsParentsFirstAndSiblingsInForkOrder) {
  const TaskId root = TaskId::Root();
  EXPECT_LT(root, root.Child(0));
  EXPECT_LT(root.Child(127).Child(5), root.Child(128));
  EXPECT_LT(root.Child(255), root.Child(256));
}

}  // namespace
}  // namespace tine
