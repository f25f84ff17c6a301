// Grades random scan patterns by stuck-at fault simulation of a gate-level netlist.
// Each round simulates 256 patterns on the good circuit, then propagates every fault that is still
// undetected, event by event. Detected faults are dropped.  Usage: fault_grade [rounds]
#include <tine/tine.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <queue>
#include <random>
#include <vector>

constexpr int kBlocks = 500, kBlockGates = 4000, kScanCells = 256, kGates = kBlocks * kBlockGates;
constexpr size_t kFaultsPerTask = 8192;

using Patterns = std::array<uint64_t, 4>;  // One net's value in 256 patterns.
enum class Kind : uint8_t { Scan, Nand, Nor, And, Or, Xor };
struct Gate {
  Kind kind = Kind::Scan;
  bool observed = false;  // Captured by a scan flop.
  int a = 0, b = 0;
  std::vector<int> fanout;
};
struct Fault {
  int net;
  bool stuck_at;
};

// Blocks of random logic between scan flops, in topological order.
static std::vector<Gate> make_netlist(std::mt19937_64& rng) {
  std::vector<Gate> gates(kGates);
  for (int g = 0; g < kGates; g++) {
    int place = g % kBlockGates;
    if (place < kScanCells) continue;
    Gate& gate = gates[g];
    gate.kind = Kind(1 + rng() % 5);
    gate.a = g - 1 - rng() % kScanCells;
    gate.b = g - 1 - rng() % place;
    gates[gate.a].fanout.push_back(g);
    gates[gate.b].fanout.push_back(g);
  }
  for (Gate& gate : gates) gate.observed = gate.fanout.empty();
  return gates;
}

static Patterns evaluate(const Gate& gate, const std::vector<Patterns>& value) {
  Patterns out;
  for (size_t w = 0; w < out.size(); w++) {
    uint64_t a = value[gate.a][w], b = value[gate.b][w];
    switch (gate.kind) {
      case Kind::Nand:
        out[w] = ~(a & b);
        break;
      case Kind::Nor:
        out[w] = ~(a | b);
        break;
      case Kind::And:
        out[w] = a & b;
        break;
      case Kind::Or:
        out[w] = a | b;
        break;
      default:
        out[w] = a ^ b;
    }
  }
  return out;
}

// Injects the fault in `value`, propagates it until it is observed or dies, and restores `value`.
static bool detects(const std::vector<Gate>& gates, std::vector<Patterns>& value, Fault fault) {
  std::priority_queue<int, std::vector<int>, std::greater<>> events;
  std::vector<std::pair<int, Patterns>> undo;
  bool seen = false;
  auto drive = [&](int net, const Patterns& to) {
    if (value[net] == to) return;
    undo.emplace_back(net, value[net]);
    value[net] = to;
    seen |= gates[net].observed;
    for (int sink : gates[net].fanout) events.push(sink);
  };
  Patterns stuck;
  stuck.fill(fault.stuck_at ? ~0ull : 0);
  drive(fault.net, stuck);
  while (!seen && !events.empty()) {
    int g = events.top();
    while (!events.empty() && events.top() == g) events.pop();
    drive(g, evaluate(gates[g], value));
  }
  for (auto& [net, old] : undo) value[net] = old;
  return seen;
}

int main(int argc, char** argv) {
  const int rounds = argc > 1 ? atoi(argv[1]) : 550;
  std::mt19937_64 rng(1);
  const std::vector<Gate> gates = make_netlist(rng);
  std::vector<Fault> faults;
  for (int g = 0; g < kGates; g++) faults.insert(faults.end(), {{g, false}, {g, true}});

  std::vector<Patterns> good(kGates);
  for (int round = 1; round <= rounds; round++) {
    tine::parallel_for(kBlocks, [&](size_t block) {
      std::mt19937_64 scan_in(round * kBlocks + block);
      for (size_t g = block * kBlockGates; g < (block + 1) * kBlockGates; g++)
        good[g] = gates[g].kind == Kind::Scan ? Patterns{scan_in(), scan_in(), scan_in(), scan_in()}
                                              : evaluate(gates[g], good);
    });

    std::vector<char> detected(faults.size());
    auto grade = [&](size_t task) {
      size_t first = task * kFaultsPerTask, end = std::min(faults.size(), first + kFaultsPerTask);
#ifdef ON_THREADS
      // A copy for each thread, refreshed only in the blocks that these faults can reach.
      thread_local std::vector<Patterns> value(kGates);
      int from = faults[first].net / kBlockGates * kBlockGates;
      int to = (faults[end - 1].net / kBlockGates + 1) * kBlockGates;
      std::copy(good.begin() + from, good.begin() + to, value.begin() + from);
#else
      std::vector<Patterns>& value = good;
#endif
      for (size_t f = first; f < end; f++) detected[f] = detects(gates, value, faults[f]);
    };
    size_t tasks = (faults.size() + kFaultsPerTask - 1) / kFaultsPerTask;
#ifdef ON_THREADS
    tine::parallel_for(tasks, grade);
#else
    tine::parallel_for(tasks, grade, {.keep = tine::only(detected)});
#endif

    size_t left = 0;
    for (size_t f = 0; f < faults.size(); f++)
      if (!detected[f]) faults[left++] = faults[f];
    faults.resize(left);
    if (round == 1 || round == rounds)
      printf("%d patterns: %zu of %d faults undetected\n", round * 256, left, 2 * kGates);
  }
}
