// Streams and locales that a child made work in a parent that had used none, and can be destroyed there.

#include <tine/tine.h>

#include <cassert>
#include <locale>
#include <memory>
#include <sstream>

struct Comma : std::numpunct<char> {
  char do_decimal_point() const override { return ','; }
};

int main() {
  const auto text = tine::fork([] { return std::make_unique<std::ostringstream>(); }).join();
  *text << 1.5 << std::endl;
  assert(text->str() == "1.5\n");
  for (int round = 0; round < 5; ++round) {
    text->str("");
    text->imbue(tine::fork([] { return std::locale(std::locale::classic(), new Comma); }).join());
    *text << 1.5;
    assert(text->str() == "1,5");
    text->imbue(std::locale::classic());
  }
}
