// A group's closure is destroyed once, after the last join, when its children have changed different things.
//
// each: different elsewhere

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <string>
#include <vector>

struct Body {
  std::shared_ptr<int> token;
  std::string mode;
  std::vector<std::string>* names;
  mutable std::vector<int> grown[2] = {{1}, {2}};

  void operator()(size_t i) const {
    if (mode == "different") grown[i].resize(100);
    if (mode == "elsewhere") (*names)[i] = std::string(200, 'y');
  }
};

int main(int, char** argv) {
  const auto token = std::make_shared<int>();
  std::vector<std::string> names(2, std::string(100, 'x'));
  tine::parallel_for(2, Body{token, argv[1], &names});
  assert(token.use_count() == 1);
}
