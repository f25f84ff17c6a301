// A large function makes no marks in a model that is dropped. But it does if one byte of it is kept, however many other
// places are, and even after the child has forked and joined.
//
// each: 0 3 100
// conflict: task=0.1 other=0.0 symbol=models+76

#include <tine/tine.h>

#include <array>
#include <cstdlib>

using Model = std::array<volatile char, 64>;
std::array<Model, 3> models;
std::array<int, 200> others = {1};

[[gnu::noinline]] static void Evaluate(Model& model) {
#pragma unroll
  for (std::size_t i = 0; i < model.size(); i += 2) model[i] = 0;
}

int main(int /*argc*/, char** argv) {
  tine::Keep keep = tine::only(const_cast<char&>(models[1][12]));
  for (long i = 0; i < std::atol(argv[1]); ++i) keep.places.push_back(tine::only(others[2 * i]).places[0]);
  const auto test = [](std::size_t) {
    tine::fork([] {}).join();
    for (Model& model : models) Evaluate(model);
  };
  tine::parallel_for(2, test, {.keep = keep});
}
