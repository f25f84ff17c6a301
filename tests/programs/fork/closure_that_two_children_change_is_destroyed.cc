// A group's closure is destroyed once, after the last join, however its children changed what it owns.
//
// each: same different counter

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <string>
#include <vector>

struct Body {
  std::shared_ptr<int> token;
  std::string mode;
  std::vector<std::string>* names;
  mutable std::vector<int> empty, grown[2] = {{1}, {2}};
  mutable int calls = 0;

  void operator()(size_t i) const {
    ++calls;
    if (mode == "same") empty.resize(100 + i);
    if (mode == "different") grown[i].resize(100);
    if (mode == "counter") (*names)[i] = std::string(200, 'y');
  }
};

int main(int, char** argv) {
  const auto token = std::make_shared<int>();
  std::vector<std::string> names(2, std::string(100, 'x'));
  tine::parallel_for(2, Body{token, argv[1], &names});
  assert(token.use_count() == 1);
}
