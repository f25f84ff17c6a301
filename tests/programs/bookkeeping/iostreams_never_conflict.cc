// Inline code stores into std::cout, and streams count references to their locale.
//
// stdout:   a 0.5
// stdout:   b 1.5
// stdout:   c 2.5
// stdout: done

#include <tine/tine.h>

#include <cassert>
#include <iomanip>
#include <iostream>
#include <memory>
#include <sstream>

std::unique_ptr<std::ostringstream> kept[3];

int main() {
  auto group = tine::fork_each(3, [](size_t i) {
    kept[i] = std::make_unique<std::ostringstream>();
    *kept[i] << i + 0.5;
    std::cout.precision(3);
    std::cout << std::hex << std::setw(3) << 10 + i << ' ' << kept[i]->str() << '\n';
  });
  std::cout.precision(9);
  assert(group.join_all().empty());
  for (auto& stream : kept) {
    *stream << 1;
    stream.reset();
  }
  std::cout << "done" << std::endl;
}
