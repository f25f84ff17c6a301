#include "toolchain/guest/skip/wiring.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <tuple>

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
  ChunkState* chunk;
  std::uint32_t reads = 0;
  std::uint32_t writes = 0;
  std::uint32_t stores = 0;
  std::uint32_t exposed = 0;
};

Wiring& WiringOf(const ChunkState& chunk) { return chunk.instance->wirings[chunk.number]; }

void AddTouches(ChunkState& chunk, const Use& use, const Exposure& exposure, PrivateVector<Touch>& touches) {
  const abi::skip::Scope& scope = chunk.instance->function.scopes[use.scope];
  const Address begin = chunk.instance->AddressOf(scope.base) + scope.offset_bytes + use.offset_bytes;
  const Address end = begin + use.size_bytes;
  for (Address line = begin & -kLineBytes; line < end; line += kLineBytes) {
    const Address first = std::max(line, begin);
    const Address last = std::min(line + kLineBytes, end);
    const std::uint32_t bits = Exposure::Bits(first - line, last - line);
    std::uint32_t exposed = exposure.Of(scope, use.offset_bytes + first - begin, use.offset_bytes + last - begin);
    if ((use.ways & Use::kMemory) != 0 && std::exchange(exposed, 0) != 0) WiringOf(chunk).uses_exposed_memory = true;
    const auto in = [&](Use::Way way) { return (use.ways & way) != 0 ? bits : 0; };
    touches.push_back({line, &chunk, in(Use::kReads), in(Use::kWrites), in(Use::kStores), exposed << (first - line)});
  }
}

// In order of line, with one for each chunk that uses it.
PrivateVector<Touch> AllTouches(std::span<Instance* const> instances) {
  constinit static Lazy<Exposure> exposure;
  PrivateVector<Touch> touches;
  for (Instance* instance : instances) {
    const Use* use = instance->function.uses;
    for (ChunkState& chunk : instance->chunks()) {
      WiringOf(chunk) = {};
      const Use* end = instance->function.uses + instance->function.chunks[chunk.number].uses_end;
      const std::size_t first = touches.size();
      for (; use != end; ++use) AddTouches(chunk, *use, *exposure, touches);
      std::ranges::sort(std::span(touches).subspan(first), {}, &Touch::line);
      std::size_t kept = first;
      for (const Touch touch : std::span(touches).subspan(first)) {
        if (kept == first || touches[kept - 1].line != touch.line) touches[kept++] = touch;
        Touch& all = touches[kept - 1];
        all = {all.line,
               &chunk,
               all.reads | touch.reads,
               all.writes | touch.writes,
               all.stores | touch.stores,
               all.exposed | touch.exposed};
      }
      touches.resize(kept);
    }
  }
  std::ranges::sort(touches, {}, [](const Touch& touch) { return std::pair(touch.line, touch.chunk); });
  return touches;
}

Reader ReaderFor(const ChunkState& chunk, std::uint64_t changes, std::uint8_t bits) {
  return {changes, reinterpret_cast<Address>(chunk.flag), bits};
}

void AddWindow(PrivateVector<Window>& windows, Address line, std::uint32_t mask, std::uint32_t turn = 0) {
  if (mask != 0) windows.push_back({.line = line, .mask = mask, .turn = turn});
}

// A change wakes each chunk that reads those bytes, and each other that writes them, since that one would undo it.
void WireLine(const Touch& own, std::span<const Touch> line) {
  Wiring& wiring = WiringOf(*own.chunk);
  AddWindow(wiring.written, own.line, own.writes);
  AddWindow(wiring.watched_inputs, own.line, own.reads & own.exposed);
  AddWindow(wiring.watched_outputs, own.line, (own.writes | own.stores) & own.exposed);
  if ((own.writes | own.stores) == 0) return;
  const auto rewritten_by = [&](const Touch& other) { return &other == &own ? 0 : other.writes | other.stores; };
  std::uint32_t used = 0;
  for (const Touch& other : line) used |= other.reads | rewritten_by(other);
  const std::uint32_t mask = own.writes & used & ~own.exposed;
  const std::uint32_t turn =
      wiring.outputs.empty() ? 0 : (wiring.outputs.back().turn + std::popcount(wiring.outputs.back().mask)) % 64;
  AddWindow(wiring.outputs, own.line, mask, turn);
  for (const Touch& other : line) {
    const std::uint32_t uses = other.reads | rewritten_by(other);
    const std::uint8_t bits = kAwake | ((rewritten_by(other) & (own.writes | own.stores)) != 0 ? kStale : 0);
    if ((uses & own.stores) != 0) wiring.array_readers.push_back(ReaderFor(*other.chunk, ~0ULL, bits));
    if ((uses & mask) == 0) continue;
    wiring.readers.push_back(ReaderFor(*other.chunk, std::rotl(_pext_u64(uses, mask), static_cast<int>(turn)), bits));
  }
}

void Unite(PrivateVector<Reader>& readers) {
  std::ranges::sort(readers, {}, [](const Reader& reader) { return reader.flag_address; });
  std::size_t kept = 0;
  for (const Reader reader : readers) {
    if (kept == 0 || readers[kept - 1].flag_address != reader.flag_address) readers[kept++] = reader;
    readers[kept - 1].changes |= reader.changes;
    readers[kept - 1].bits |= reader.bits;
  }
  readers.resize(kept);
}

// How often it has been reached since the last plan.
std::uint64_t TurnsOf(const ChunkState& chunk) {
  const Instance& instance = *chunk.instance;
  return std::max<std::uint64_t>(instance.turns()[instance.function.chunks[chunk.number].segment],
                                 instance.callers_turns);
}

// Whether its sleep saves less than it costs others to wake it, and itself to keep watch. Both are in instructions.
bool IsBusy(const ChunkState& chunk) {
  constexpr std::uint64_t kLeastTurns = 16;
  constexpr std::uint64_t kRunCost = 40;
  constexpr std::uint64_t kWakingCost = 150;
  constexpr std::uint64_t kWindowCost = 8;
  const abi::skip::Chunk& described = chunk.instance->function.chunks[chunk.number];
  const Wiring& wiring = WiringOf(chunk);
  const std::uint64_t turns = TurnsOf(chunk);
  const std::uint64_t runs = std::min<std::uint64_t>(chunk.runs, turns);
  const std::uint64_t windows = wiring.watched_inputs.size() + wiring.watched_outputs.size();
  return turns >= kLeastTurns &&
         (turns - runs) * (described.weight + kRunCost) <= (runs * kWakingCost) + (turns * windows * kWindowCost);
}

// While a plan is made, a busy chunk's flag is kAwake, with kStale if it has anyone to tell of its changes. Its copies
// must then be renewed when another chunk writes the same bytes.
bool MustBeTold(const Reader& reader) {
  return (reader.flag() & kAwake) == 0 || (reader.flag() & reader.bits & kStale) != 0;
}

// Returns whether it found any more.
bool FindBusyChunksThatCompare(const Instance& instance) {
  bool has_found = false;
  for (const ChunkState& chunk : instance.chunks()) {
    if (!instance.is_wired || *chunk.flag != kAwake || std::ranges::none_of(WiringOf(chunk).readers, MustBeTold))
      continue;
    *chunk.flag |= kStale;
    has_found = true;
  }
  return has_found;
}

void ChooseLiveWiring(Instance& instance) {
  std::size_t outputs = 0;
  std::size_t readers = 0;
  for (const Wiring& wiring : instance.wirings) {
    outputs += wiring.outputs.size();
    readers += wiring.readers.size();
  }
  // They must not move as they fill.
  instance.live_outputs.clear();
  instance.live_outputs.reserve(outputs);
  instance.live_readers.clear();
  instance.live_readers.reserve(readers);
  for (ChunkState& chunk : instance.chunks()) {
    const Wiring& wiring = WiringOf(chunk);
    std::uint64_t wanted = 0;
    chunk.readers = std::to_address(instance.live_readers.end());
    for (const Reader& reader : wiring.readers) {
      if (!MustBeTold(reader)) continue;
      instance.live_readers.push_back(reader);
      wanted |= reader.changes;
    }
    chunk.readers_end = std::to_address(instance.live_readers.end());
    chunk.outputs = std::to_address(instance.live_outputs.end());
    for (const Window& window : wiring.outputs) {
      const std::uint64_t own = std::rotl(_pext_u64(window.mask, window.mask), static_cast<int>(window.turn));
      if ((own & wanted) != 0) instance.live_outputs.push_back(window);
    }
    chunk.outputs_end = std::to_address(instance.live_outputs.end());
  }
}

void KeepAwake(std::span<Instance* const> instances, auto is_busy) {
  for (Instance* instance : instances) {
    if (!instance->is_wired) continue;
    for (ChunkState& chunk : instance->chunks()) {
      Wiring& wiring = WiringOf(chunk);
      wiring.is_busy = is_busy(chunk);
      const bool watches = !wiring.watched_inputs.empty() || !wiring.watched_outputs.empty();
      *chunk.flag = chunk.flag_after_run = wiring.is_busy ? kAwake : watches ? kWatching : 0;
      chunk.waking_events = abi::skip::kChangedArray | (wiring.is_busy ? 0 : abi::skip::kReachedOutside) |
                            (wiring.uses_exposed_memory && !wiring.is_busy ? abi::skip::kUsedMemory : 0);
      chunk.needs_care = chunk.is_open || (chunk.flag_after_run == kWatching && !wiring.watched_outputs.empty());
    }
  }
  while (std::ranges::count_if(instances, [](const Instance* one) { return FindBusyChunksThatCompare(*one); }) != 0)
    continue;
  for (Instance* instance : instances) {
    if (instance->is_wired) ChooseLiveWiring(*instance);
  }
}

// A few chunks that sleep now and then can keep all the busy ones comparing.
bool SleepPays(std::span<Instance* const> instances) {
  constexpr std::uint64_t kComparisonCost = 30;
  constexpr std::uint64_t kWindowCost = 15;
  std::uint64_t saving = 0;
  std::uint64_t cost = 0;
  for (const Instance* instance : instances) {
    for (const ChunkState& chunk : instance->chunks()) {
      const std::uint64_t turns = TurnsOf(chunk);
      const std::uint64_t runs = WiringOf(chunk).is_busy ? turns : std::min<std::uint64_t>(chunk.runs, turns);
      const std::uint64_t windows = chunk.outputs_end - chunk.outputs;
      saving += (turns - runs) * instance->function.chunks[chunk.number].weight;
      cost += windows == 0 ? 0 : runs * (kComparisonCost + (windows * kWindowCost));
    }
  }
  return saving >= cost;
}

// A caller tests all its callee's flags with one load.
void WireCalls(std::span<Instance* const> instances) {
  PrivateMap<std::pair<Address, const void*>, Instance*> small;
  for (Instance* instance : instances) {
    if (instance->function.chunk_count <= sizeof(std::uint64_t))
      small[{instance->module, instance->function.code}] = instance;
  }
  for (Instance* caller : instances) {
    caller->callees.assign(caller->function.call_count, nullptr);
    for (std::size_t i = 0; i < caller->callees.size(); ++i) {
      const abi::skip::Call& call = caller->function.calls[i];
      const auto callee = small.find({caller->AddressOf(call.base) + call.offset_bytes, call.code});
      if (callee == small.end()) continue;
      caller->callees[i] = callee->second;
      caller->callees_flags()[i] = callee->second->block;
    }
  }
}

void CountCallersTurns(std::span<Instance* const> instances) {
  for (Instance* instance : instances) instance->callers_turns = 0;
  for (const Instance* caller : instances) {
    for (std::size_t i = 0; i < caller->callees.size(); ++i) {
      if (caller->callees[i] != nullptr)
        caller->callees[i]->callers_turns += caller->turns()[caller->function.calls[i].segment];
    }
  }
}

}  // namespace

void Wire(std::span<Instance* const> instances) {
  WireCalls(instances);
  const PrivateVector<Touch> touches = AllTouches(instances);
  for (auto begin = touches.begin(); begin != touches.end();) {
    const auto end = std::find_if(begin, touches.end(), [&](const Touch& touch) { return touch.line != begin->line; });
    for (auto own = begin; own != end; ++own) WireLine(*own, {begin, end});
    begin = end;
  }
  for (Instance* instance : instances) {
    instance->is_wired = true;
    for (Wiring& wiring : instance->wirings) {
      Unite(wiring.readers);
      Unite(wiring.array_readers);
    }
  }
}

void Replan(std::span<Instance* const> instances, Plan plan) {
  CountCallersTurns(instances);
  KeepAwake(instances, [&](const ChunkState& chunk) { return plan == Plan::kKeepBusyAwake && IsBusy(chunk); });
  if (plan == Plan::kKeepBusyAwake && !SleepPays(instances))
    KeepAwake(instances, [](const ChunkState&) { return true; });
  for (const Instance* instance : instances) {
    for (ChunkState& chunk : instance->chunks()) chunk.runs = 0;
    std::ranges::fill(instance->turns(), 0);
  }
}

}  // namespace tine::guest::skip
