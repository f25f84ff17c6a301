#pragma once

#include "data/workspace/patch.h"

namespace tine {

// Makes patches of bytes that it is given in address order. They depend only on those bytes and their addresses, and
// not on how they were cut up.
class PatchWriter {
 public:
  // A block may have this many, so that a part fits in a blob.
  static constexpr std::size_t kMostBytesOfBlock = 16 << 10;
  // One with more than this must come as a mask, which is kept as it is if it is a bitmap.
  static constexpr std::size_t kMostListedBytes = 2 << 10;

  // With `may_close`, patches whose stripes are too bulky to send to the parent are closed.
  explicit PatchWriter(bool may_close = false) : may_close_(may_close) {}

  // Each call's bytes lie within one block.
  void Add(Address address, ByteView values);
  // `values` are packed, or empty for zeros.
  void Add(BlockIndex block, const Mask& mask, ByteView values);
  // Between blocks. Makes blobs of what it holds, if that is much.
  Result<> Spill(TaskBlobs& blobs);
  Result<std::vector<Patch>> Finish(TaskBlobs& blobs) &&;

 private:
  // Where a part lies in `bulky_`.
  struct Place {
    SectionIndex section{};
    std::size_t begin = 0;
    std::size_t stripes = 0;  // Their size, and then themselves.
    std::size_t values = 0;
    std::size_t end = 0;
  };

  void Enter(SectionIndex section);
  void AddRun(std::uint32_t begin, std::uint32_t length);
  void AddStripe(const Stripe& stripe);
  void AddMask(std::uint32_t position, const Mask& mask);
  void CloseRun();
  void CloseStripe();
  void ClosePart();
  Result<> MakeBlobs(TaskBlobs& blobs);
  // Halves their addresses until the blobs are small enough, so that siblings' blobs begin and end together.
  Result<> MakeBlobs(std::span<const Place> places, bool closed, TaskBlobs& blobs);

  bool may_close_;

  // The part that is being written. Its last run and its last stripe may yet grow; with no length, they are absent.
  SectionIndex section_{};
  Stripe run_;
  Stripe stripe_;
  std::uint32_t coded_end_ = 0;
  Blocks blocks_ = 0;
  Bytes code_;
  Bytes values_;

  Bytes slight_;  // Parts that are not worth a visit to a blob. They go to the parent, which sorts them by section.
  Bytes bulky_;
  std::vector<Place> places_;
  std::vector<Patch> patches_;
};

}  // namespace tine
