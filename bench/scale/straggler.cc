// Many children of heavy-tailed length each write 64 KiB, unaligned. Child 17 can be made much the longest.
#include "../../examples/flags.h"
#include "workload.h"

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t children = flags.Number("--children", 60000);
  const std::uint64_t turns = flags.Number("--turns", 1'000'000);
  const std::uint64_t turns_of_17 = flags.Number("--turns-of-17", turns);
  flags.RejectTheRest();

  constexpr std::uint64_t kShare = 64 << 10;
  const Noise noise(tine::io::random());
  std::uint8_t* data = Untouched(children * kShare + 1000) + 1000;
  std::chrono::system_clock::time_point end_of_17;
  std::uint64_t spun = 0;
  Phase("write", [&] {
    tine::parallel_for(children,
                       [&](std::size_t i) {
                         // Each doubling of the length is a quarter as likely, up to 32 times the least.
                         const std::uint64_t length = turns << std::countr_zero(Mix(noise.Word(i)) | 1 << 10) / 2;
                         spun ^= Spin(i == 17 ? turns_of_17 : length, i);
                         noise.Fill(data, i * kShare, (i + 1) * kShare);
                         if (i == 17) end_of_17 = tine::io::now();
                       },
                       {.reduce = {tine::bit_xor(spun)}});
    std::printf("figure since_child_17_s %.6f\n", Seconds(tine::io::now() - end_of_17));
  });

  std::uint64_t checked = 0;
  Phase("read", [&] {
    tine::parallel_for((children + 63) / 64,
                       [&](std::size_t i) {
                         checked += noise.Check(data, i * 64 * kShare, std::min((i + 1) * 64, children) * kShare);
                       },
                       {.reduce = {tine::sum(checked)}});
  });
  Require(checked == children * kShare);
}
