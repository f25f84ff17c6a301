#pragma once

#include "data/store/memory_blobs.h"
#include "data/workspace/edit.h"

namespace tine {

// A task's blobs in a plain map, counting reads. For tests.
class TestBlobs : public TaskBlobs {
 public:
  const TaskId& task() const override { return task_; }
  Result<Hash> Put(ByteView bytes) override { return blobs_.Put(bytes); }
  Result<Blob> Get(const Ref& ref) override {
    ++reads;
    return blobs_.Get(ref);
  }
  std::size_t size() const { return blobs_.size(); }

  // Sets the bytes of `range`, which is within one block, to `value`.
  Edit Fill(Range range, std::uint8_t value) {
    Block contents;
    contents.fill(value);
    const auto [begin, end] = range.OffsetsIn(range.first_block());
    return Edit::Of(range.first_block(), Mask::Span(begin, end), contents, *this).value();
  }

  int reads = 0;

 private:
  TaskId task_ = TaskId::Root();
  MemoryBlobs blobs_;
};

}  // namespace tine
