// Children of a closure that cannot be copied walk its pointers and iterators to different places.
#pragma once

#include <tine/tine.h>

#include <cassert>
#include <list>
#include <memory>
#include <string>

struct Node {
  Node* next;
  int value;
};

inline int out[4];

struct Walker {
  void operator()(size_t i) const {
    for (size_t step = 0; step < i; ++step) at = at->next;
    out[i] = at == nullptr ? 3 : at->value;
  }
  std::shared_ptr<int> token;
  mutable Node* at;
  std::string name;
};

inline void CheckOut() {
  for (int i = 0; i < 4; ++i) assert(std::exchange(out[i], -1) == i);
}

int main() {
  Node* const head = new Node{new Node{new Node{nullptr, 2}, 1}, 0};
  const auto token = std::make_shared<int>();
  tine::parallel_for(4, [token, owned = std::make_unique<int>(), at = head](size_t i) mutable {
    for (size_t step = 0; step < i; ++step) at = at->next;
    out[i] = at == nullptr ? 3 : at->value;
  });
  CheckOut();

  const std::list<int> numbers = {0, 1, 2, 3};
  tine::parallel_for(4, [at = numbers.begin(), owned = std::make_unique<int>()](size_t i) mutable {
    std::advance(at, i);
    out[i] = *at;
  });
  CheckOut();

  tine::parallel_for(4, Walker{token, head});
  CheckOut();
  tine::parallel_for(4, [walker = Walker{token, head}](size_t i) { walker(i); });
  CheckOut();
  assert(token.use_count() == 1);
}
