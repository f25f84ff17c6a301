// Explicit-state model checking of German's directory cache-coherence protocol, breadth first.
// Each level expands the frontier in parallel, then adds the successors to a sharded visited set
// in parallel. Every state is checked for exclusivity and deadlock.  Usage: coherence_check [caches]
#include <tine/tine.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <unordered_set>
#include <vector>

constexpr int kMaxCaches = 6;
constexpr size_t kShards = 64, kStatesPerTask = 4096;

enum Line : uint8_t { Invalid, Shared, Exclusive };
enum Request : uint8_t { NoRequest, ReqS, ReqE };
enum Reply : uint8_t { NoReply, Inv, GntS, GntE };
struct Cache {
  uint8_t line, request, reply, ack, sharer, to_invalidate;
};
struct State {
  std::array<Cache, kMaxCaches> cache;
  uint8_t command, client, exclusive_granted;  // The directory.
};

static uint64_t pack(const State& s) {
  uint64_t bits = s.command | s.client << 2 | s.exclusive_granted << 5;
  for (const Cache& c : s.cache)
    bits = bits << 9 | c.line | c.request << 2 | c.reply << 4 | c.ack << 6 | c.sharer << 7 | c.to_invalidate << 8;
  return bits;
}

static State unpack(uint64_t bits) {
  auto take = [&](int width) {
    uint8_t field = bits & ((1 << width) - 1);
    bits >>= width;
    return field;
  };
  State s;
  for (int i = kMaxCaches; i--;) s.cache[i] = {take(2), take(2), take(2), take(1), take(1), take(1)};
  s.command = take(2), s.client = take(3), s.exclusive_granted = take(1);
  return s;
}

static size_t shard_of(uint64_t bits) { return (bits * 0x9e3779b97f4a7c15 >> 40) % kShards; }

// Calls emit with the result of every enabled rule.
template <class Emit>
static void successors(const State& s, int caches, Emit emit) {
  bool any_sharer = std::ranges::any_of(s.cache, &Cache::sharer);
  for (int i = 0; i < caches; i++) {
    const Cache& c = s.cache[i];
    State t;
    Cache& d = t.cache[i];
    auto rule = [&](bool guard, auto action) {
      if (guard) t = s, action(), emit(t);
    };
    rule(!c.request && c.line == Invalid, [&] { d.request = ReqS; });
    rule(!c.request && c.line != Exclusive, [&] { d.request = ReqE; });
    rule(c.request && !s.command, [&] {
      t.command = c.request, t.client = i, d.request = NoRequest;
      for (Cache& other : t.cache) other.to_invalidate = other.sharer;
    });
    rule(!c.reply && c.to_invalidate && (s.command == ReqE || (s.command == ReqS && s.exclusive_granted)),
         [&] { d.reply = Inv, d.to_invalidate = 0; });
    rule(c.reply == Inv && !c.ack, [&] { d.reply = NoReply, d.ack = 1, d.line = Invalid; });
    rule(c.ack && s.command, [&] { d.ack = d.sharer = t.exclusive_granted = 0; });
    bool may_grant = s.client == i && !c.reply && !s.exclusive_granted;
    rule(may_grant && s.command == ReqS, [&] { d.reply = GntS, d.sharer = 1, t.command = t.client = 0; });
    rule(may_grant && s.command == ReqE && !any_sharer,
         [&] { d.reply = GntE, d.sharer = t.exclusive_granted = 1, t.command = t.client = 0; });
    rule(c.reply >= GntS, [&] { d.line = c.reply == GntS ? Shared : Exclusive, d.reply = NoReply; });
  }
}

static bool coherent(const State& s) {
  int holders = 0, owners = 0;
  for (const Cache& c : s.cache) holders += c.line != Invalid, owners += c.line == Exclusive;
  return owners == 0 || holders == 1;
}

// What one task found in its part of the frontier.
struct Expansion {
  std::array<std::vector<uint64_t>, kShards> unseen;
  size_t transitions = 0, violations = 0;
};

int main(int argc, char** argv) {
  const int caches = std::min(kMaxCaches, argc > 1 ? atoi(argv[1]) : 5);
  std::vector<std::unordered_set<uint64_t>> visited(kShards);
  std::vector<uint64_t> frontier = {pack(State{})};
  visited[shard_of(frontier[0])].insert(frontier[0]);

  size_t states = 0, transitions = 0, violations = 0, depth = 0;
  for (; !frontier.empty(); depth++) {
    states += frontier.size();
    std::vector<Expansion> found((frontier.size() + kStatesPerTask - 1) / kStatesPerTask);
    tine::parallel_for(found.size(), [&](size_t task) {
      Expansion& out = found[task];
      for (size_t i = task * kStatesPerTask; i < std::min(frontier.size(), (task + 1) * kStatesPerTask); i++) {
        State s = unpack(frontier[i]);
        size_t enabled = 0;
        successors(s, caches, [&](const State& next) {
          uint64_t bits = pack(next);
          if (!visited[shard_of(bits)].contains(bits)) out.unseen[shard_of(bits)].push_back(bits);
          enabled++;
        });
        out.transitions += enabled;
        out.violations += !coherent(s) || enabled == 0;
      }
    });

    std::vector<std::vector<uint64_t>> fresh(kShards);
    tine::parallel_for(kShards, [&](size_t shard) {
      std::vector<uint64_t> added;
      for (const Expansion& e : found)
        for (uint64_t bits : e.unseen[shard])
          if (visited[shard].insert(bits).second) added.push_back(bits);
      fresh[shard] = std::move(added);
    });

    frontier.clear();
    for (auto& part : fresh) frontier.insert(frontier.end(), part.begin(), part.end());
    for (const Expansion& e : found) transitions += e.transitions, violations += e.violations;
  }
  printf("%d caches: %zu states, %zu transitions, depth %zu, %zu violations\n", caches, states, transitions, depth,
         violations);
  fflush(stdout);
  _Exit(violations != 0);  // Freeing millions of nodes one by one would only waste time.
}
