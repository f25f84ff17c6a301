#include "toolchain/guest/skip/tables.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace tine::guest::skip {
namespace {

std::uint32_t WantedIn(std::span<const Wiring::Edge> edges, const Sleepers& sleepers) {
  std::uint32_t mask = 0;
  for (const Wiring::Edge& edge : edges) mask |= sleepers[edge.chunk] != 0 ? edge.mask : 0;
  return mask;
}

// They must not move as they fill.
void Empty(auto& elements, std::size_t most) {
  elements.clear();
  elements.reserve(most);
}

}  // namespace

void Tables::AddReader(std::size_t first, std::uint32_t flag, std::uint64_t changes) {
  std::size_t& last = last_reader_[flag];
  if (last < first || last >= readers_.size() || readers_[last].flag != flag) {
    last = readers_.size();
    readers_.push_back({0, flag});
  }
  readers_[last].changes |= changes;
}

void Tables::FillWatches(const Wiring& wiring, const Sleepers& sleepers) {
  watches_.clear();
  for (const Wiring::Line& line : wiring.exposed) {
    const std::size_t first = readers_.size();
    for (const Wiring::Edge& edge : wiring.EdgesOf(line)) {
      if (sleepers[edge.chunk] != 0) AddReader(first, edge.chunk, edge.mask);
    }
    watches_.push_back(
        {{line.address, WantedIn(wiring.EdgesOf(line), sleepers), 0, line.copy}, std::span(readers_).subspan(first)});
  }
}

std::span<const Watch* const> Tables::ListWatches(PrivateVector<std::uint32_t> lines) {
  std::ranges::sort(lines);
  lines.erase(std::ranges::unique(lines).begin(), lines.end());
  const std::size_t first = watch_lists_.size();
  for (const std::uint32_t line : lines) {
    if (!watches_[line].readers.empty()) watch_lists_.push_back(&watches_[line]);
  }
  return std::span(watch_lists_).subspan(first);
}

void Tables::FillOutputs(const Wiring& wiring, const Sleepers& sleepers, const Wiring::Node& node, Chunk& chunk) {
  const std::size_t first_window = windows_.size();
  const std::size_t first_reader = readers_.size();
  std::uint32_t shift = 0;
  for (const Wiring::Line& line : node.outputs) {
    const std::uint32_t mask = WantedIn(wiring.EdgesOf(line), sleepers);
    if (mask == 0) continue;
    if (shift + std::popcount(mask) > 64) shift = 0;  // Bytes that share a bit wake each other's readers.
    windows_.push_back({line.address, mask, shift, line.copy});
    for (const Wiring::Edge& edge : wiring.EdgesOf(line)) {
      if (edge.wakes && sleepers[edge.chunk] != 0)
        AddReader(first_reader, edge.chunk, _pext_u64(edge.mask, mask) << shift);
    }
    shift += std::popcount(mask);
  }
  chunk.outputs = windows_.data() + first_window;
  chunk.output_count = static_cast<std::uint32_t>(windows_.size() - first_window);
  chunk.readers = readers_.data() + first_reader;
  chunk.reader_count = static_cast<std::uint32_t>(readers_.size() - first_reader);
}

void Tables::Fill(const Wiring& wiring, const Sleepers& sleepers) {
  std::size_t most_windows = 0;
  std::size_t most_readers = wiring.edges.size();
  std::size_t most_listed = 0;
  for (const Wiring::Node& node : wiring.nodes) {
    most_windows += node.outputs.size();
    most_readers += node.array_readers.size();
    most_listed += node.exposed_used.size() + node.exposed_written.size();
  }
  Empty(windows_, most_windows);
  Empty(readers_, most_readers);
  Empty(watch_lists_, most_listed);
  flags_.resize(wiring.nodes.size() / kFlagsPerWord);
  copies_.resize(wiring.copy_count + 1);
  last_reader_.resize(wiring.nodes.size());
  FillWatches(wiring, sleepers);
  for (Segment* segment : wiring.segments) {
    PrivateVector<std::uint32_t> watched;
    for (std::size_t i = 0; i < segment->chunks.size(); ++i) {
      const Wiring::Node& node = wiring.nodes[segment->first_flag + i];
      if (sleepers[segment->first_flag + i] != 0)
        watched.insert(watched.end(), node.exposed_used.begin(), node.exposed_used.end());
    }
    segment->watches = ListWatches(std::move(watched));
    segment->turns = segment->later_polls = 0;
    for (std::size_t i = 0; i < segment->chunks.size(); ++i) {
      const Wiring::Node& node = wiring.nodes[segment->first_flag + i];
      const bool may_sleep = sleepers[segment->first_flag + i] != 0;
      Chunk& chunk = segment->chunks[i];
      Details& details = segment->details[i];
      FillOutputs(wiring, sleepers, node, chunk);
      const std::size_t first = readers_.size();
      for (const std::uint32_t reader : node.array_readers) {
        if (sleepers[reader] != 0) AddReader(first, reader, ~0ULL);
      }
      details.array_readers = std::span(readers_).subspan(first);
      details.written_watches = ListWatches(node.exposed_written);
      details.waking_events = abi::skip::kReachedOutside | abi::skip::kChangedArray | abi::skip::kWroteOutside |
                              (node.uses_exposed_memory ? abi::skip::kUsedMemory : 0);
      chunk.flags_after_run = may_sleep ? ~(1ULL << (i % kFlagsPerWord)) : ~0ULL;
      chunk.runs = 0;
      chunk.heeded_events = (may_sleep ? details.waking_events : abi::skip::kWroteOutside) |
                            (details.array_readers.empty() ? 0 : abi::skip::kChangedArray) |
                            (segment->watches.empty() ? 0 : abi::skip::kCalledOut);
      chunk.needs_care = !details.written_watches.empty() || chunk.is_call;
    }
  }
}

void Tables::WakeAll(const Wiring& wiring) {
  for (const Segment* segment : wiring.segments) {
    for (std::size_t done = 0; done < segment->chunks.size(); done += kFlagsPerWord) {
      flags_[(segment->first_flag + done) / kFlagsPerWord] =
          _bzhi_u64(~0ULL, std::min(segment->chunks.size() - done, kFlagsPerWord));
    }
  }
  const auto renew = [&](const Window& window) {
    std::memcpy(reinterpret_cast<void*>(copies() + (window.copy * kLineBytes)),
                reinterpret_cast<const void*>(window.line), kLineBytes);
  };
  std::ranges::for_each(windows_, renew);
  std::ranges::for_each(watches_, renew, &Watch::window);
}

}  // namespace tine::guest::skip
