// Streams are memory, and their files are the parent's. So it goes on with them where a child has put them, and they are
// still flushed once at a fork.
//
// file: first=1c
// file: second=2b

#include <tine/tine.h>

#include <fstream>
#include <memory>

int main() {
  std::ofstream a("first"), b("second");
  a << 1, b << 2;
  const auto moved = tine::fork([&] { return a.swap(b), std::make_unique<std::ofstream>(std::move(b)); }).join();
  a << 'b', *moved << 'c';
  tine::fork([&] { a.flush(), moved->flush(); }, {.keep = tine::only()}).join();
}
