// A loop of the prebuilt library that never ends is a failure, though the program's own functions have no loop.
//
// each: skip ignore copy pad spin
// failure: max_ticks|deadlock

#include <pthread.h>
#include <tine/tine.h>

#include <istream>
#include <limits>
#include <ostream>
#include <string_view>

struct EndlessSpaces : std::streambuf {
  char spaces[2] = {' ', ' '};

  int underflow() override {
    setg(spaces, spaces, spaces + 2);
    return ' ';
  }
};

struct Sink : std::streambuf {
  int overflow(int character) override { return character; }
};

void Hang(std::string_view how) {
  constexpr auto kNoLimit = std::numeric_limits<std::streamsize>::max();
  EndlessSpaces source;
  Sink sink;
  std::istream in(&source);
  std::ostream out(&sink);
  if (how == "skip") in >> std::ws;
  if (how == "ignore") in.ignore(kNoLimit, '\n');
  if (how == "copy") out << &source;
  if (how == "pad") out.width(kNoLimit), out << "text";
  if (how != "spin") return;
  pthread_spinlock_t lock;
  pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
  pthread_spin_lock(&lock);
  pthread_spin_lock(&lock);
}

int main(int, char** argv) {
  tine::fork([&] { Hang(argv[1]); }, {.max_ticks = 1000}).join();
}
