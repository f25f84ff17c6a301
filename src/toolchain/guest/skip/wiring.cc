#include "toolchain/guest/skip/wiring.h"

#include <algorithm>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const tine::abi::skip::Exposed __tine_exposed_begin[], __tine_exposed_end[];
extern "C" [[gnu::weak]] const char __tine_skip_unseen_code;
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tine::guest::skip {
namespace {

using abi::Address;
using abi::skip::Exposed;
using abi::skip::Use;

// All that any file of the program exposes.
class Exposure {
 public:
  Exposure() : ranges_(&__tine_exposed_begin[0], &__tine_exposed_end[0]) {
    std::ranges::sort(ranges_, {}, [](const Exposed& one) { return std::pair(one.module_class, one.begin); });
    std::size_t kept = 0;
    for (const Exposed range : ranges_) {
      if (kept == 0 || ranges_[kept - 1].module_class != range.module_class || ranges_[kept - 1].end < range.begin) {
        ranges_[kept++] = range;
      }
      ranges_[kept - 1].end = std::max(ranges_[kept - 1].end, range.end);
    }
    ranges_.resize(kept);
    is_total_ = &__tine_skip_unseen_code != nullptr || (kept != 0 && ranges_[0].module_class == Exposed::kEveryClass);
  }

  // A bit for each of at most 32 bytes.
  std::uint32_t Of(const abi::skip::Scope& scope, std::uint64_t begin, std::uint64_t end) const {
    if (scope.base == abi::skip::Scope::kLocals) return 0;
    if (is_total_) return Bits(0, end - begin);
    std::uint32_t bits = 0;
    auto range = std::ranges::upper_bound(ranges_, std::pair(scope.module_class, begin), {},
                                          [](const Exposed& one) { return std::pair(one.module_class, one.end); });
    for (; range != ranges_.end() && range->module_class == scope.module_class && range->begin < end; ++range) {
      bits |= Bits(std::max(range->begin, begin) - begin, std::min(range->end, end) - begin);
    }
    return bits;
  }

  static std::uint32_t Bits(std::uint64_t begin, std::uint64_t end) { return (1ULL << end) - (1ULL << begin); }

 private:
  PrivateVector<Exposed> ranges_;
  bool is_total_;
};

// What one chunk does to the bytes of one line.
struct Touch {
  Address line;
  std::uint32_t chunk;
  std::uint32_t reads = 0;
  std::uint32_t writes = 0;
  std::uint32_t stores = 0;
  std::uint32_t exposed = 0;

  std::uint32_t changes() const { return writes | stores; }
};

// Returns whether it is of an exposed memory.
bool AddTouches(const Instance& instance, const Use& use, std::uint32_t chunk, PrivateVector<Touch>& touches) {
  constinit static Lazy<Exposure> exposure;
  const abi::skip::Scope& scope = instance.function.scopes[use.scope];
  const Address begin = instance.AddressOf(use);
  const Address end = begin + use.size_bytes;
  bool is_exposed_memory = false;
  for (Address line = begin & -kLineBytes; line < end; line += kLineBytes) {
    const Address first = std::max(line, begin);
    const Address last = std::min(line + kLineBytes, end);
    const std::uint32_t bits = Exposure::Bits(first - line, last - line);
    std::uint32_t exposed = exposure->Of(scope, use.offset_bytes + first - begin, use.offset_bytes + last - begin);
    is_exposed_memory |= (use.ways & Use::kMemory) != 0 && std::exchange(exposed, 0) != 0;
    // Uses are in order, so a line comes twice only if two pointers lead to one module, or two modules share it.
    if (touches.empty() || touches.back().chunk != chunk || touches.back().line != line)
      touches.push_back({line, chunk});
    const auto in = [&](Use::Way way) { return (use.ways & way) != 0 ? bits : 0; };
    touches.back().reads |= in(Use::kReads);
    touches.back().writes |= in(Use::kWrites);
    touches.back().stores |= in(Use::kStores);
    touches.back().exposed |= exposed << (first - line);
  }
  return is_exposed_memory;
}

// In order of line, with one for each chunk that uses it.
PrivateVector<Touch> AllTouches(Wiring& wiring) {
  PrivateVector<Touch> touches;
  for (const Segment* segment : wiring.segments) {
    for (auto chunk = static_cast<std::uint32_t>(segment->first_flag); const Details& details : segment->details) {
      for (const Use& use : details.uses())
        wiring.nodes[chunk].uses_exposed_memory |= AddTouches(*details.instance, use, chunk, touches);
      ++chunk;
    }
  }
  std::ranges::sort(touches, {}, [](const Touch& touch) { return std::pair(touch.line, touch.chunk); });
  std::size_t kept = 0;
  for (const Touch touch : touches) {
    if (kept == 0 || touches[kept - 1].line != touch.line || touches[kept - 1].chunk != touch.chunk)
      touches[kept++] = touch;
    Touch& all = touches[kept - 1];
    all.reads |= touch.reads;
    all.writes |= touch.writes;
    all.stores |= touch.stores;
    all.exposed |= touch.exposed;
  }
  touches.resize(kept);
  return touches;
}

std::uint32_t CountOf(const auto& elements) { return static_cast<std::uint32_t>(elements.size()); }

// A change wakes each chunk that reads those bytes, and each other that writes them, since that one would undo it.
void WireWriter(const Touch& own, std::span<const Touch> line, Wiring& wiring) {
  Wiring::Node& node = wiring.nodes[own.chunk];
  std::uint32_t compared = own.writes;
  std::uint32_t rewritten = 0;
  for (const Touch& other : line) {
    if (&other == &own) continue;
    compared |= own.stores & other.writes;  // For the sake of the copy, with which that one compares.
    rewritten |= other.changes();
  }
  compared &= ~own.exposed;
  const std::uint32_t begin = CountOf(wiring.edges);
  for (const Touch& other : line) {
    const std::uint32_t uses = other.reads | (&other == &own ? 0 : other.changes());
    if ((uses & own.stores) != 0) node.array_readers.push_back(other.chunk);
    if ((uses & compared) != 0) wiring.edges.push_back({other.chunk, uses & compared, true});
  }
  if ((rewritten & compared) != 0) wiring.edges.push_back({own.chunk, rewritten & compared, false});
  if (wiring.edges.size() != begin) node.outputs.push_back({own.line, wiring.copy_count, begin, CountOf(wiring.edges)});
}

// These bytes have a copy of their own. Whoever finds them changed wakes all their users.
void WireExposed(std::span<const Touch> line, Wiring& wiring) {
  const std::uint32_t begin = CountOf(wiring.edges);
  for (const Touch& user : line) {
    if (user.exposed == 0) continue;
    wiring.edges.push_back({user.chunk, user.exposed, true});
    Wiring::Node& node = wiring.nodes[user.chunk];
    node.exposed_used.push_back(CountOf(wiring.exposed));
    if ((user.changes() & user.exposed) != 0) node.exposed_written.push_back(CountOf(wiring.exposed));
  }
  if (wiring.edges.size() == begin) return;
  wiring.exposed.push_back({line.front().line, wiring.copy_count++, begin, CountOf(wiring.edges)});
}

}  // namespace

Wiring Wire(PrivateVector<Segment*> segments) {
  Wiring wiring{.segments = std::move(segments)};
  for (Segment* segment : wiring.segments) {
    segment->first_flag = wiring.nodes.size();
    wiring.nodes.resize(wiring.nodes.size() + segment->chunks.size(), {.segment = segment});
    wiring.nodes.resize((wiring.nodes.size() + kFlagsPerWord - 1) & -kFlagsPerWord);
  }
  const PrivateVector<Touch> touches = AllTouches(wiring);
  for (auto begin = touches.begin(); begin != touches.end();) {
    const auto end = std::find_if(begin, touches.end(), [&](const Touch& touch) { return touch.line != begin->line; });
    const std::size_t edges_before = wiring.edges.size();
    for (auto own = begin; own != end; ++own) {
      if (own->changes() != 0) WireWriter(*own, {begin, end}, wiring);
    }
    if (wiring.edges.size() != edges_before) ++wiring.copy_count;
    WireExposed({begin, end}, wiring);
    begin = end;
  }
  return wiring;
}

}  // namespace tine::guest::skip
