// Starting a thread fails the task; it is not an exception.
//
// failure: thread

#include <thread>

int main() {
  try {
    std::thread([] {}).join();
  } catch (...) {
  }
}
