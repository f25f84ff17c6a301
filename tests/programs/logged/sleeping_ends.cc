// A program that sleeps until a time gets there.
//
// logged: yes

#include <unistd.h>

#include <cassert>
#include <chrono>
#include <thread>

int main() {
  const auto until = std::chrono::steady_clock::now() + std::chrono::milliseconds(20);
  std::this_thread::sleep_until(until);
  assert(std::chrono::steady_clock::now() >= until && usleep(1000) == 0);
}
