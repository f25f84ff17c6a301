// Many children of heavy-tailed length each write 64 KiB, unaligned, and a second round reads it all back.
//
// So that there is something to serve and to merge on every node, all children that run at about the same time read one
// hot block of their parent's, and each also writes a record, of which sixteen share a block.
#include <vector>

#include "../../examples/flags.h"
#include "workload.h"

// The driver looks for this in the sandboxes, to learn which node is running child 17.
volatile bool child_17_is_running = false;

namespace {

constexpr std::uint64_t kShare = 64 << 10;
constexpr std::uint64_t kRecord = 4 << 10;
constexpr std::uint64_t kChildrenPerHotBlock = 256;
constexpr std::uint64_t kChildrenPerReader = 64;

}  // namespace

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t children = flags.Number("--children", 60000);
  const std::uint64_t turns = flags.Number("--turns", 1'000'000);
  const std::uint64_t turns_of_17 = flags.Number("--turns-of-17", turns);
  flags.RejectTheRest();

  const Noise noise(tine::io::random());
  const Noise record_noise(tine::io::random());
  const Noise hot_noise(tine::io::random());
  std::uint8_t* data = Untouched(children * kShare + 1000) + 1000;
  std::uint8_t* records = Untouched(children * kRecord);
  std::vector<std::uint8_t> hot((children / kChildrenPerHotBlock + 1) * kShare);
  hot_noise.Fill(hot.data(), 0, hot.size());

  std::chrono::system_clock::time_point end_of_17;
  std::chrono::system_clock::time_point end_of_last;
  std::uint64_t spun = 0;
  std::uint64_t checked = 0;
  const auto write = [&](std::size_t i) {
    if (i == 17) child_17_is_running = true;
    const std::uint64_t hot_begin = i / kChildrenPerHotBlock * kShare;
    checked += hot_noise.Check(hot.data(), hot_begin, hot_begin + kShare);
    spun ^= Spin(i == 17 ? turns_of_17 : HeavyTailed(turns, noise.Word(i)), i);
    noise.Fill(data, i * kShare, (i + 1) * kShare);
    record_noise.Fill(records, i * kRecord, (i + 1) * kRecord);
    if (i + 1 == children) end_of_last = tine::io::now();
    if (i != 17) return;
    child_17_is_running = false;
    end_of_17 = tine::io::now();
  };
  Phase("write", [&] {
    tine::parallel_for(children, write, {.reduce = {tine::bit_xor(spun), tine::sum(checked)}});
    std::printf("figure since_child_17_s %.6f\n", Seconds(tine::io::now() - end_of_17));
    std::printf("figure outlasted_last_child_s %.6f\n", Seconds(end_of_17 - end_of_last));
  });

  const auto read = [&](std::size_t i) {
    const std::uint64_t first = i * kChildrenPerReader;
    const std::uint64_t end = std::min(first + kChildrenPerReader, children);
    checked += noise.Check(data, first * kShare, end * kShare);
    checked += record_noise.Check(records, first * kRecord, end * kRecord);
  };
  Phase("read",
        [&] { tine::parallel_for((children - 1) / kChildrenPerReader + 1, read, {.reduce = {tine::sum(checked)}}); });
  Require(checked == children * (2 * kShare + kRecord));
}
