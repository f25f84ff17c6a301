// Each child finds the closure as it was at the fork. If two take one capture from it, both would own that.
//
// each: unique vector string shared second_base swapped refilled moved_and_freed one_at_a_time const
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

struct First {
  virtual ~First() = default;
};
struct Second {
  virtual ~Second() = default;
};
struct Both : First, Second {};

// The places outlive the test: a double free must not be what ends it.
template <class T>
void MoveOut(T owned) {
  T* const out = new T[2];
  tine::parallel_for(2, [out, owned = std::move(owned), move_only = std::unique_ptr<int>()](size_t i) mutable {
    out[i] = std::move(owned);
  });
}

struct Giver {
  void operator()(size_t i) const { out[i] = std::move(owned); }
  std::vector<int>* out = new std::vector<int>[2];
  mutable std::vector<int> owned{1, 2, 3};
};

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "unique") MoveOut(std::make_unique<int>(1));
  if (how == "vector") MoveOut(std::vector<int>(100'000));
  if (how == "string") MoveOut(std::string(100, 'x'));
  if (how == "shared") MoveOut(std::make_shared<int>(1));
  if (how == "second_base") MoveOut<std::unique_ptr<Second>>(std::make_unique<Both>());
  if (how == "const") tine::parallel_for(2, Giver());

  auto* const out = new std::unique_ptr<int>[2];
  out[0] = std::make_unique<int>(1);
  auto between = std::make_unique<int>(2);  // Next to both, as the end of an array would be.
  out[1] = std::make_unique<int>(3);
  tine::Group group = tine::fork_each(2, [&, owned = std::move(between)](size_t i) mutable {
    if (how == "swapped") std::swap(out[i], owned);
    if (how == "refilled") out[i] = std::exchange(owned, std::make_unique<int>(4));
    if (how == "moved_and_freed") i == 0 ? void(out[i] = std::move(owned)) : owned.reset();
    if (how == "one_at_a_time") out[i] = std::move(owned);
  });
  if (how == "one_at_a_time") group.join_next();
  group.join_all();
}
