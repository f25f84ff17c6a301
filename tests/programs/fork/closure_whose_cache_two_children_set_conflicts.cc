// Two children each free another member of their closure, and both set a third.
//
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <memory>

struct Body {
  void operator()(size_t i) const {
    owned[i].reset();
    cache = std::make_unique<int>(3);
  }

  mutable std::unique_ptr<int> owned[2] = {std::make_unique<int>(1), std::make_unique<int>(2)};
  mutable std::unique_ptr<int> cache;
};

int main() { tine::parallel_for(2, Body()); }
