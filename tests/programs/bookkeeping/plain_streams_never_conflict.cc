// Children may all format with one of the program's own streams. What they leave set arrives, and the last join wins.
//
// stdout: ...0
// stdout: ...1
// stdout: ...2

#include <tine/tine.h>

#include <cassert>
#include <iomanip>
#include <iostream>
#include <memory>
#include <variant>

struct Discard : std::streambuf {
  int overflow(int c) override { return c; }
};
using Numbers = std::array<long, 40>;

std::ostream out(std::cout.rdbuf());

int main() {
  std::ostream none(nullptr);
  Discard discard;
  const auto quiet = tine::fork([&] { return std::make_unique<std::ostream>(&discard); }).join();
  tine::parallel_for(3, [&](size_t i) {
    out << std::setfill('.') << std::setw(4) << i << '\n';
    none << std::setw(4) << i;
    *quiet << std::setw(4) << std::setprecision(10 + i) << 0.5;
    if (i == 0) tine::fork([] { out << std::hex; }).join();
  });
  assert(quiet->precision() == 12 && out.fill() == '.' && (out.flags() & std::ios::hex) && none.bad());

  // The place of one that a child destroys is ordinary memory.
  std::variant<Numbers, std::ostream> place(std::in_place_index<1>, nullptr);
  auto child = tine::fork([&] { tine::fork([&] { place.emplace<0>().fill(7); }).join(); });
  auto late = tine::fork([&] { std::get<1>(place).precision(3); });
  child.join();
  late.join();
  for (const long number : std::get<0>(place)) assert(number == 7);
}
