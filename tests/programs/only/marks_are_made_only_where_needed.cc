// Stores have marks only if they may be kept, or a fork is open. A wild load shows that, by rule 13.
//
// stdout: root: 0 0
// stdout: with a fork open: 255 255
// stdout: everything: 255 255
// stdout: root again: 0 0
// stdout: only nothing: 0 0
// stdout: only a neighbour: 0 0
// stdout: only that: 255 255
// stdout: reducing that: 255 255

#include <tine/tine.h>

#include <array>
#include <cstdio>
#include <cstring>

namespace {

using Model = std::array<unsigned char, 64>;
std::array<Model, 9> models;

[[gnu::noinline]] void Evaluate(Model& model) {
  volatile unsigned char* bytes = model.data();
  const volatile std::size_t size = 8;
#pragma unroll
  for (std::size_t i = 0; i < 32; i += 2) bytes[i] = 1;
  std::memset(&model[32], 1, size);
}

void Show(const char* who, Model& model) {
  Evaluate(model);
  const volatile std::size_t distance = 0x4085'cfff'0000;
  const volatile unsigned char* marks = model.data() + distance;
  std::printf("%s: %d %d\n", who, marks[0], marks[32]);
}

}  // namespace

int main() {
  Show("root", models[0]);
  auto child = tine::fork([] { Show("everything", models[1]); });
  Show("with a fork open", models[2]);
  child.join();
  Show("root again", models[3]);
  tine::fork([] { Show("only nothing", models[4]); }, {.keep = tine::only()}).join();
  tine::fork([] { Show("only a neighbour", models[5]); }, {.keep = tine::only(models[4], models[6])}).join();
  tine::fork([] { Show("only that", models[7]); }, {.keep = tine::only(models[7])}).join();
  tine::fork([] { Show("reducing that", models[8]); }, {.keep = tine::only(), .reduce = {tine::sum(models[8])}}).join();
}
