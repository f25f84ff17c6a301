// Two children that take one capture would both own it, though they do not move it.
//
// each: release exchange disown outside mixed deep stored stored_and_replaced
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <optional>
#include <string>

#include "handle.h"

int main(int, char** argv) {
  const std::string how = argv[1];
  int taken[2];
  std::optional<Handle> moved;
  tine::parallel_for(2, [&, handle = Handle(1)](size_t i) mutable {
    if (how == "release") taken[i] = handle.Release();
    if (how == "exchange") taken[i] = handle.Exchange();
    if (how == "disown") taken[i] = handle.Disown();
    if (how == "outside") taken[i] = std::exchange(handle.number, -1);
    if (how == "stored") taken[i] = handle.number, handle.number = -1;
    if (how == "stored_and_replaced") taken[i] = handle.number, handle.number = i == 0 ? -1 : 2;
    if (how == "mixed") i == 0 ? void(moved.emplace(std::move(handle))) : void(taken[i] = handle.Release());
    if (how == "deep") tine::fork([&] { taken[i] = handle.Release(); }).join();
  });
}
