// A child returns values that own memory, cannot be copied or default-constructed, or are large or over-aligned.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

struct NoDefault {
  explicit NoDefault(int v) : value(v) {}
  int value;
};
struct alignas(256) Large {
  char bytes[300000];
};

int main() {
  assert(tine::fork([] { return std::vector<int>(100000, 3); }).join()[99999] == 3);
  assert(tine::fork([] { return std::string("short"); }).join() == "short");  // Points into itself.
  assert(*tine::fork([] { return std::make_unique<int>(4); }).join() == 4);
  assert(tine::fork([] { return NoDefault(5); }).join().value == 5);
  assert(tine::fork([] { return 1.5L; }).join() == 1.5L);
  assert(tine::fork([] { return std::map<int, std::string>{{1, "a"}, {2, "b"}}; }).join().rbegin()->second == "b");
  assert(tine::fork([] {
           Large large{};
           large.bytes[299999] = 6;
           return large;
         })
             .join()
             .bytes[299999] == 6);
  assert(tine::fork([] { return std::function<int()>([v = std::vector{7}] { return v[0]; }); }).join()() == 7);
}
