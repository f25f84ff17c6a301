// Siblings may use a locale that an earlier join brought.

#include <tine/tine.h>

#include <cassert>
#include <locale>
#include <sstream>

struct Thousands : std::numpunct<char> {
  std::string do_grouping() const override { return "\3"; }
};

int main() {
  const auto make = [] { return std::locale(std::locale::classic(), new Thousands); };
  const std::locale locale = tine::fork([&] { return tine::fork(make).join(); }).join();
  std::ostringstream texts[3];
  tine::parallel_for(3, [&](size_t i) {
    texts[i].imbue(locale);
    texts[i] << 1000 * (i + 1);
  });
  assert(texts[2].str() == "3,000");
}
