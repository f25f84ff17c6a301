// The parent destroys streams that its children made. That neither loses their bytes nor harms a file of its own.
//
// file: 0=child
// file: 1=child
// file: own=before after

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <memory>
#include <string>

std::unique_ptr<std::ofstream> streams[2];

int main() {
  auto group = tine::fork_each(
      2, [](size_t i) { *(streams[i] = std::make_unique<std::ofstream>("/out/" + std::to_string(i))) << "child"; });
  std::ofstream own("/out/own");
  own << "before" << std::flush;
  assert(group.join_all().empty());
  for (auto& stream : streams) stream.reset();
  own << " after";
}
