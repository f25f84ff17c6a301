// Sums the input "data" in four children, and saves its first MiB.

#include <tine/tine.h>

#include <cstdio>

int main() {
  const std::span<const std::byte> data = tine::input("data");
  std::uint64_t sum = 0;
  const auto add_quarter = [&](std::size_t quarter) {
    for (std::size_t i = quarter; i < data.size(); i += 4) sum += std::to_integer<std::uint64_t>(data[i]) * i;
  };
  tine::parallel_for(4, add_quarter, {.reduce = {tine::sum(sum)}});
  std::printf("%lu\n", sum);
  tine::output("head", data.first(1 << 20));
}
