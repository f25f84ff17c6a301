// Three rounds with a little of all that a replay must get right. The root's first argument changes what task 0.5 does.
//
//   steps 1 to 8     0.0 to 0.7 each fill a row from the input, and make every kind of logged call
//   steps 9 to 12    0.8 joins 0.8.0 to 0.8.2, which write `nested` and its own local
//   steps 13 to 20   0.9 to 0.16 each read another's row, and add to `total`; 0.12 fails
//   steps 21 and 22  0.17 keeps nothing of what 0.17.0 wrote to `nested`

#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <vector>

constexpr std::size_t kRows = 8;
constexpr std::size_t kRowWords = 5000;

std::uint64_t rows[kRows][kRowWords];
std::uint64_t logged[kRows];
int squares[kRows];
int nested[3];
long total = 1000;
std::vector<std::uint64_t> sums;

int main(int argc, char** argv) {
  const int twist = argc > 1 ? std::atoi(argv[1]) : 0;
  const auto data = tine::input("data");
  sums.resize(kRows);

  tine::parallel_for(kRows, [&](std::size_t i) {
    const auto byte = static_cast<std::uint64_t>(data[i * data.size() / kRows]);
    std::iota(rows[i], rows[i] + kRowWords, byte << 32);
    logged[i] = tine::io::now().time_since_epoch().count() + tine::io::random() +
                static_cast<std::uint64_t>(tine::io::read("live", i, 1).at(0));
    squares[i] = i * i + (i == 5 ? twist : 0);
  });

  tine::fork([] {
    int local[3] = {};
    std::fprintf(stderr, "local at %p\n", static_cast<void*>(local));
    tine::parallel_for(3, [&](std::size_t j) { nested[j] = local[j] = 100 + j; });
  }).join();

  const auto add_up = [](std::size_t i) {
    const std::uint64_t* row = rows[(i + 1) % kRows];
    sums[i] = std::accumulate(row, row + kRowWords, logged[i]);
    total += i + 1;
    if (i == 3) throw std::runtime_error("the fourth fails");
  };
  const std::size_t failures = tine::fork_each(kRows, add_up, {.reduce = {tine::sum(total)}}).join_all().size();

  tine::fork([] { tine::fork([] { nested[1] = 7; }).join(); }, {.keep = tine::only()}).join();

  tine::output("sums", std::as_bytes(std::span(sums)));
  std::printf("%zu failed, total %ld\n", failures, total);
}
