// Children can format numbers with a locale that their parent chose but never used.
//
// stdout: 1'000'000
// stdout: 1'000'001

#include <tine/tine.h>

#include <iostream>
#include <locale>

struct Grouped : std::numpunct<char> {
  char do_thousands_sep() const override { return '\''; }
  std::string do_grouping() const override { return "\3"; }
};

int main() {
  std::cout.imbue(std::locale(std::cout.getloc(), new Grouped));
  tine::parallel_for(2, [](size_t i) { std::cout << 1'000'000 + i << '\n'; });
}
