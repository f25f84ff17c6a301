// Works out which chunk wakes which, from the addresses that they all use.
#pragma once

#include <span>

#include "toolchain/guest/skip/instance.h"

namespace tine::guest::skip {

// Chunks go by the numbers of their flags.
struct Wiring {
  // A chunk that must hear of a change to some bytes of a line.
  struct Edge {
    std::uint32_t chunk;
    std::uint32_t mask;
    bool wakes;  // If not, it is the writer itself, which only keeps the line's copy true for the other writers.
  };
  struct Line {
    abi::Address address;
    std::uint32_t copy;
    std::uint32_t edges_begin;
    std::uint32_t edges_end;
  };
  struct Node {
    Segment* segment = nullptr;  // Null for a flag that only fills a word.
    PrivateVector<Line> outputs;
    PrivateVector<std::uint32_t> array_readers;
    PrivateVector<std::uint32_t> exposed_used;  // Among `exposed`.
    PrivateVector<std::uint32_t> exposed_written;
    bool uses_exposed_memory = false;
  };

  std::span<const Edge> EdgesOf(const Line& line) const {
    return {edges.data() + line.edges_begin, edges.data() + line.edges_end};
  }

  PrivateVector<Segment*> segments;
  PrivateVector<Node> nodes;
  PrivateVector<Line> exposed;
  PrivateVector<Edge> edges;
  std::uint32_t copy_count = 0;
};

// Also gives each segment its flags.
Wiring Wire(PrivateVector<Segment*> segments);

}  // namespace tine::guest::skip
