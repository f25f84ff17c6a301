// Functions, pointers to them, std::function and function objects can be forked, and may return a reference.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <functional>
#include <string>

int global;

int Seven() { return 7; }

struct Adder {
  int amount;
  void operator()(int index) const {
    if (index == 1) global += amount;
  }
};

int main() {
  assert(tine::fork(Seven).join() == 7 && tine::fork(&Seven).join() == 7);
  assert(tine::fork(std::function<int()>(Seven)).join() == 7);
  tine::parallel_for(2, Adder{5});
  tine::parallel_for(2, std::function<void(size_t)>([text = std::string(50, 'x')](size_t i) {
                       if (i) global += text.size();
                     }));
  assert(&tine::fork([]() -> int& { return ++global; }).join() == &global && global == 56);
}
