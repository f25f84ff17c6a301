// What a task costs when it does next to nothing, for each way of forking and joining.
#include <numeric>
#include <vector>

#include "../../examples/flags.h"
#include "workload.h"

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t children = flags.Number("--children", 200000);
  const std::uint64_t forks = flags.Number("--forks", 10000);
  const std::uint64_t joins = flags.Number("--joins", 20000);
  flags.RejectTheRest();
  const Noise noise(tine::io::random());

  std::uint64_t sum = 0;
  Phase("parallel_for",
        [&] { tine::parallel_for(children, [&](std::size_t i) { sum += i; }, {.reduce = {tine::sum(sum)}}); });
  Require(sum == children * (children - 1) / 2);

  // Each child needs what the parent made of the last one's answer.
  std::uint64_t state = noise.Word(0);
  Phase("fork", [&] {
    for (std::uint64_t i = 0; i < forks; ++i) state = tine::fork([&] { return Mix(state); }).join() + 1;
  });
  std::uint64_t plain = noise.Word(0);
  for (std::uint64_t i = 0; i < forks; ++i) plain = Mix(plain) + 1;
  Require(state == plain);

  std::vector<std::uint64_t> results(joins);
  Phase("join_next", [&] {
    tine::Group group = tine::fork_each(joins, [&](std::size_t i) { results[i] = noise.Word(i); });
    for (std::uint64_t i = 0; i < joins; ++i) {
      group.join_next();
      Require(results[i] == noise.Word(i));
    }
  });
}
