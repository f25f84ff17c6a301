// Many children write a lot and join one parent. A second round reads every byte back, cut up in another way.
#include <vector>

#include "../../examples/flags.h"
#include "workload.h"

namespace {

constexpr std::uint64_t kSharers = 8;  // Children in each block, when writes are interleaved.

// Child i writes its own range; or, of its group's range, every kSharers-th piece of `grain` bytes.
void Write(const Noise& noise, std::uint8_t* data, std::uint64_t i, std::uint64_t share, std::uint64_t grain) {
  if (grain == 0) return noise.Fill(data, i * share, (i + 1) * share);
  const std::uint64_t end = (i / kSharers + 1) * kSharers * share;
  for (std::uint64_t at = end - kSharers * share + i % kSharers * grain; at < end; at += kSharers * grain) {
    noise.Fill(data, at, std::min(at + grain, end));
  }
}

void Storm(std::uint64_t children, std::uint64_t share, std::uint64_t grain, bool conflict, bool clock) {
  const Noise noise(tine::io::random());
  const std::uint64_t total = children * share;
  std::uint8_t* data = Untouched(total);

  std::int64_t last_end = 0;
  tine::ForkOptions options;
  if (clock) options.reduce = {tine::max(last_end)};
  Phase("write", [&] {
    tine::parallel_for(
        children,
        [&](std::size_t i) {
          Write(noise, data, i, share, grain);
          if (conflict && i + 1 == children) data[0] = noise.Byte(0);
          if (clock) last_end = tine::io::now().time_since_epoch().count();
        },
        options);
    if (clock) {
      std::printf("figure tail_s %.6f\n",
                  Seconds(tine::io::now().time_since_epoch() - std::chrono::nanoseconds(last_end)));
    }
  });

  std::uint64_t checked = 0;
  const std::uint64_t readers = children * 7 / 10 + 1;
  Phase("read", [&] {
    tine::parallel_for(readers,
                       [&](std::size_t i) {
                         const std::uint64_t part = readers - 1 - i;
                         checked += noise.Check(data, total * part / readers, total * (part + 1) / readers);
                       },
                       {.reduce = {tine::sum(checked)}});
  });
  Require(checked == total);
}

// Each child hits a few thousand of a megabyte of counters and flags.
void Coverage(std::uint64_t children) {
  constexpr std::uint64_t kHits = 2000;
  const Noise noise(tine::io::random());
  struct Bins {
    std::vector<std::uint32_t> counts = std::vector<std::uint32_t>(1 << 17);
    std::vector<std::uint64_t> flags = std::vector<std::uint64_t>(1 << 16);
    bool operator==(const Bins&) const = default;
  };
  const auto hit = [&](Bins& bins, std::uint64_t child) {
    for (std::uint64_t k = 0; k < kHits; ++k) {
      const std::uint64_t word = noise.Word(child * kHits + k);
      ++bins.counts[word % bins.counts.size()];
      bins.flags[(word >> 20) % bins.flags.size()] |= 1ULL << (word >> 58);
    }
  };
  Bins merged;
  Phase("write", [&] {
    tine::parallel_for(children, [&](std::size_t i) { hit(merged, i); },
                       {.reduce = {tine::sum(merged.counts), tine::bit_or(merged.flags)}});
  });
  Bins plain;
  for (std::uint64_t i = 0; i < children; ++i) hit(plain, i);
  Require(merged == plain);
}

}  // namespace

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t children = (flags.Number("--children", 10000) + kSharers - 1) / kSharers * kSharers;
  const std::uint64_t share = flags.Number("--bytes", 5'000'003);
  const std::uint64_t grain = flags.Number("--interleave", 0);
  const bool conflict = flags.Switch("--conflict");
  const bool clock = flags.Switch("--clock");
  const bool coverage = flags.Switch("--coverage");
  flags.RejectTheRest();
  coverage ? Coverage(children) : Storm(children, share, grain, conflict, clock);
}
