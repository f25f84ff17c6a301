// Many children read data that only their parent's node has: a hot set, then a large snapshot unevenly.
#include <cmath>

#include "../../examples/flags.h"
#include "workload.h"

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t children = flags.Number("--children", 10000);
  const std::uint64_t hot_bytes = flags.Number("--hot-mib", 1024) << 20;
  const std::uint64_t all_bytes = flags.Number("--all-mib", 16384) << 20;
  flags.RejectTheRest();

  constexpr std::uint64_t kPageBytes = 4096;
  const Noise noise(tine::io::random());
  std::uint8_t* data = Untouched(all_bytes);
  Phase("fill", [&] { noise.Fill(data, 0, all_bytes); });

  const auto read_in_children = [&](std::uint64_t bytes_each, auto read) {
    std::uint64_t checked = 0;
    tine::parallel_for(children, [&](std::size_t i) { checked += read(i); }, {.reduce = {tine::sum(checked)}});
    Require(checked == children * bytes_each);
  };
  // Each reads a sixteenth, so that every node soon wants all of it.
  Phase("hot", [&] {
    read_in_children(hot_bytes / 16, [&](std::uint64_t i) {
      const std::uint64_t begin = Mix(i + 1) % 16 * (hot_bytes / 16);
      return noise.Check(data, begin, begin + hot_bytes / 16);
    });
  });
  // Page number r of a shuffled order is read with a chance of about 1/r.
  Phase("zipf", [&] {
    constexpr std::uint64_t kReads = 100;
    const std::uint64_t pages = all_bytes / kPageBytes;
    read_in_children(kReads * kPageBytes, [&](std::uint64_t i) {
      std::uint64_t checked = 0;
      for (std::uint64_t k = 0; k < kReads; ++k) {
        const double uniform = static_cast<double>(noise.Word(~(i * kReads + k)) >> 11) * 0x1p-53;
        const std::uint64_t page = Mix(static_cast<std::uint64_t>(std::pow(pages, uniform))) % pages;
        checked += noise.Check(data, page * kPageBytes, (page + 1) * kPageBytes);
      }
      return checked;
    });
  });
}
