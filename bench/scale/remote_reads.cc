// Ways of reading what other nodes have made. Each reads data that is new, so that none finds what another fetched.
#include "../../examples/flags.h"
#include "workload.h"

namespace {

constexpr std::uint64_t kMakers = 1000;
constexpr std::uint64_t kReaders = 700;

const std::uint8_t* Make(const Noise& noise, std::uint64_t total) {
  std::uint8_t* data = Untouched(total);
  Phase("make", [&] {
    tine::parallel_for(kMakers,
                       [&](std::size_t i) { noise.Fill(data, total * i / kMakers, total * (i + 1) / kMakers); });
  });
  return data;
}

// Each child reads a part of its own, cut up otherwise than it was made.
void ReadParts(const Noise& noise, const std::uint8_t* data, std::uint64_t total) {
  tine::parallel_for(kReaders, [&](std::size_t i) {
    const std::uint64_t part = i * 3 % kReaders;
    noise.Check(data, total * part / kReaders, total * (part + 1) / kReaders);
  });
}

// Each child reads so many words anywhere, and each tells it where the next is.
void ReadAtRandom(const Noise& noise, const std::uint8_t* data, std::uint64_t total, std::uint64_t reads) {
  tine::parallel_for(kReaders, [&](std::size_t i) {
    for (std::uint64_t k = 0, state = i; k < reads; ++k) {
      const std::uint64_t at = Mix(state + 1) % (total - 8);
      state = Mix(state + k + data[at] + noise.Check(data, at, at + 8));
    }
  });
}

}  // namespace

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t total = flags.Number("--bytes", 4'000'000'000);
  const bool by_root = flags.Switch("--by-root");
  const bool backwards = flags.Switch("--backwards");
  const std::uint64_t random_reads = flags.Number("--random-reads", 0);
  flags.RejectTheRest();

  const Noise noise(tine::io::random());
  const std::uint8_t* data = Make(noise, total);
  Phase("read", [&] {
    if (random_reads != 0) return ReadAtRandom(noise, data, total, random_reads);
    if (!by_root) return ReadParts(noise, data, total);
    if (!backwards) return void(noise.Check(data, 0, total));
    for (std::uint64_t end = total; end >= 1000; end -= 1000) noise.Check(data, end - 1000, end);
  });
}
