// One long test of a 4 by 4 mesh of routers under random traffic. A watchdog reads the wall clock in every cycle, and
// each router's state goes to a waveform, mesh.vcd. It knows nothing of Tine.  Usage: mesh_soak [cycles]
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <vector>

constexpr int kSide = 4, kRouters = kSide * kSide, kDepth = 4;
constexpr auto kWatchdog = std::chrono::minutes(30);
enum Port { kEast, kWest, kNorth, kSouth, kLocal, kPorts };  // A port's opposite differs in its lowest bit.
constexpr std::array<int, 4> kStep = {1, -1, kSide, -kSide};

struct Flit {
  int from, to;
  uint32_t number;
};
struct Fifo {
  std::array<Flit, kDepth> slots;
  unsigned head = 0, count = 0;
  void Push(Flit flit) { slots[(head + count++) % kDepth] = flit; }
  const Flit& Front() const { return slots[head % kDepth]; }
  Flit Pop() { return --count, slots[head++ % kDepth]; }
};
struct Router {
  std::array<Fifo, kPorts> inputs;
  std::array<int, kPorts> last_grant;
};
struct Grant {
  int router, input, output;
};

std::array<Router, kRouters> mesh;
uint32_t sent[kRouters][kRouters], received[kRouters][kRouters];
uint64_t delivered, errors;

int Route(int at, int to) {
  if (at % kSide != to % kSide) return at % kSide < to % kSide ? kEast : kWest;
  return at == to ? kLocal : at < to ? kNorth : kSouth;
}

void Arbitrate(int at, std::vector<Grant>& grants) {
  Router& router = mesh[at];
  std::array<unsigned, kPorts> requests = {};
  for (int input = 0; input < kPorts; ++input)
    if (router.inputs[input].count) requests[Route(at, router.inputs[input].Front().to)] |= 1 << input;
  for (int output = 0; output < kPorts; ++output) {
    if (!requests[output] || (output != kLocal && mesh[at + kStep[output]].inputs[output ^ 1].count == kDepth))
      continue;
    int& input = router.last_grant[output];
    do input = (input + 1) % kPorts;
    while (!(requests[output] >> input & 1));
    grants.push_back({at, input, output});
  }
}

void Move(const Grant& grant) {
  const Flit flit = mesh[grant.router].inputs[grant.input].Pop();
  if (grant.output != kLocal) return mesh[grant.router + kStep[grant.output]].inputs[grant.output ^ 1].Push(flit);
  errors += flit.number != received[flit.from][grant.router]++;
  ++delivered;
}

class Waveform {
 public:
  explicit Waveform(std::FILE* file) : file_(file) {
    std::fputs("$timescale 1ns $end\n$scope module mesh $end\n", file_);
    for (int at = 0; at < kRouters; ++at) std::fprintf(file_, "$var wire 5 %c occupancy%d $end\n", 'A' + at, at);
    std::fputs("$upscope $end\n$enddefinitions $end\n", file_);
    shown_.fill(~0U);
  }
  void Dump(uint64_t cycle) {
    std::fprintf(file_, "#%lu\n", cycle);
    for (int at = 0; at < kRouters; ++at) {
      unsigned value = 0;
      for (const Fifo& fifo : mesh[at].inputs) value += fifo.count;
      if (value == shown_[at]) continue;
      shown_[at] = value;
      char bits[33] = {};
      const int width = std::bit_width(value | 1);
      for (int bit = 0; bit < width; ++bit) bits[width - 1 - bit] = '0' + (value >> bit & 1);
      std::fprintf(file_, "b%s %c\n", bits, 'A' + at);
    }
  }

 private:
  std::FILE* file_;
  std::array<unsigned, kRouters> shown_;
};

int main(int argc, char** argv) {
  const uint64_t cycles = argc > 1 ? std::atoll(argv[1]) : 2'000'000;
  const auto deadline = std::chrono::steady_clock::now() + kWatchdog;
  std::FILE* file = std::fopen("mesh.vcd", "w");
  if (!file) return std::perror("mesh.vcd"), 2;
  Waveform waveform(file);
  std::mt19937 random(1);
  std::vector<Grant> grants;
  for (uint64_t cycle = 1; cycle <= cycles; ++cycle) {
    if (std::chrono::steady_clock::now() > deadline) return std::puts("WATCHDOG"), 1;
    grants.clear();
    for (int at = 0; at < kRouters; ++at) Arbitrate(at, grants);
    for (const Grant& grant : grants) Move(grant);
    for (int at = 0; at < kRouters; ++at) {
      if (random() % 100 >= 30 || mesh[at].inputs[kLocal].count == kDepth) continue;
      const int to = random() % kRouters;
      mesh[at].inputs[kLocal].Push({at, to, sent[at][to]++});
    }
    waveform.Dump(cycle);
    if (cycle % 100'000 == 0) std::printf("cycle %lu: %lu flits\n", cycle, delivered), std::fflush(stdout);
  }
  std::fclose(file);
  std::printf("%lu flits, %lu errors\n", delivered, errors);
  return errors != 0;
}
