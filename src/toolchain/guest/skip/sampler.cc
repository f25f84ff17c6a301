#include "toolchain/guest/skip/sampler.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <ranges>

#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest::skip {
namespace {

using abi::activity::kSamples;
using abi::activity::Record;
using abi::activity::Signal;

constexpr std::uint64_t kPieceBytes = sizeof(std::uint64_t);

class Sampler {
 public:
  explicit Sampler(std::span<const Signal> signals) : signals_(signals) {
    for (const Signal& signal : signals) {
      for (std::uint64_t at = signal.offset_bytes & -kPieceBytes; at < signal.offset_bytes + signal.size_bytes;
           at += kPieceBytes) {
        if (pieces_.empty() || pieces_.back().offset_bytes != at) pieces_.push_back({at, 0});
      }
    }
  }

  // A sample lasts from one evaluation of a model to its next, so that it has the bench's writes too.
  void Step(abi::Address table) {
    if (open_table_ == table) { Diff(); if (++half_ % 2 == 0) End(); }
    if (--countdown_ != 0) return;
    countdown_ = stride_;
    open_table_ = table;
    for (Piece& piece : pieces_) piece.value = ValueOf(piece);
  }

  void Drop() { open_table_ = 0; }

  void AddRecords(PrivateMap<std::uint64_t, Record>& records) const {
    // Many evaluations only see a clock fall. Beside those that do work, they would make all logic look half idle.
    std::size_t total = 0;
    for (const Changes& changes : samples_) total += changes.size();
    PrivateVector<const Changes*> working;
    for (const Changes& changes : samples_) {
      if (8 * changes.size() * samples_.size() >= total) working.push_back(&changes);
    }
    for (std::size_t i = 0; i < kSamples && !working.empty(); ++i) {
      for (const std::uint32_t byte : *working[i * working.size() / kSamples]) {
        const std::uint64_t offset_bytes = pieces_[byte / kPieceBytes].offset_bytes + (byte % kPieceBytes);
        const auto next = std::ranges::upper_bound(signals_, offset_bytes, {}, &Signal::offset_bytes);
        if (next == signals_.begin()) continue;
        const std::uint64_t within = offset_bytes - next[-1].offset_bytes;
        if (within >= next[-1].size_bytes) continue;
        const std::uint64_t key = next[-1].key + within - (within % next[-1].word_bytes);
        records.try_emplace(key, Record{.key = key}).first->second.changes[i / 64] |= 1ULL << (i % 64);
      }
    }
  }

 private:
  struct Piece {
    std::uint64_t offset_bytes;
    std::uint64_t value;
  };
  using Changes = PrivateVector<std::uint32_t>;  // Bytes, counted through the pieces.

  std::uint64_t ValueOf(const Piece& piece) const {
    return *reinterpret_cast<const std::uint64_t*>(open_table_ + piece.offset_bytes);
  }

  int half_ = 0;
  void Diff() {
    Changes& changes = half_ % 2 == 0 ? samples_.emplace_back() : samples_.back();
    for (std::uint32_t first = 0; Piece& piece : pieces_) {
      std::uint32_t byte = std::exchange(first, first + kPieceBytes);
      for (std::uint64_t bits = piece.value ^ ValueOf(piece); bits != 0; bits >>= 8, ++byte) {
        if ((bits & 0xFF) != 0) changes.push_back(byte);
      }
      piece.value = ValueOf(piece);
    }
  }
  void End() {
    Drop();
    if (samples_.size() < 2 * kSamples) return;
    // Two are kept of every four, and the stride stays odd, so that both edges of a clock are still seen.
    for (std::size_t i = 2; i < kSamples; ++i) samples_[i] = std::move(samples_[(2 * i) - (i % 2)]);
    samples_.resize(kSamples);
    stride_ = 2 * stride_;
  }

  std::span<const Signal> signals_;
  PrivateVector<Piece> pieces_;
  PrivateVector<Changes> samples_;
  std::uint64_t stride_ = 8;
  std::uint64_t countdown_ = stride_;
  abi::Address open_table_ = 0;
};

constinit Lazy<PrivateMap<const abi::skip::Model*, Sampler>> samplers;

// A night of 10,000 tests then has 15 files.
bool IsChosen(std::string_view task_name) {
  return std::ranges::all_of(std::views::split(task_name, '.'), [](auto digits) {
    std::uint64_t number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    return std::popcount(number) <= 1;
  });
}

}  // namespace

void Sample(const abi::skip::Model& model, abi::Address table) {
  const UncountedWork uncounted;
  samplers->try_emplace(&model, std::span(model.signals, model.signal_count)).first->second.Step(table);
}

void DropOpenSamples() {
  if (!samplers.made()) return;
  for (auto& [model, sampler] : *samplers) sampler.Drop();
}

void WriteActivity() {
  if (!samplers.made() || !IsChosen(TaskName())) return;
  const UncountedWork uncounted;
  const UncappedHeap uncapped;
  PrivateMap<std::uint64_t, Record> records;
  for (const auto& [model, sampler] : *samplers) sampler.AddRecords(records);
  if (records.empty()) return;
  PrivateString bytes(abi::activity::kMagic.data(), abi::activity::kMagic.size());
  for (const auto& [key, record] : records) bytes.append(reinterpret_cast<const char*>(&record), sizeof record);
  const int file = open(("/out/" + TaskName() + abi::activity::kFileSuffix).c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0666);
  if (file < 0) return;
  std::ignore = write(file, bytes.data(), bytes.size());
  close(file);
}

}  // namespace tine::guest::skip
