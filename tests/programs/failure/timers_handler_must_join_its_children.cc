// The code that a timer's signal interrupts may be making no marks. So the handler may fork, but must also join.
//
// logged:
// stdout: joined 7
// failure: handler of a timer's signal returned with children still to be joined

#include <tine/tine.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

namespace {

tine::Task<int> child;
volatile bool is_spinning, was_handled, joins;

void Handle(int /*signal*/) {
  if (!is_spinning || was_handled) return;
  was_handled = true;
  child = tine::fork([] { return 7; });
  if (joins) std::printf("joined %d\n", child.join());
}

}  // namespace

int main() {
  std::signal(SIGALRM, Handle);
  ualarm(20'000, 20'000);
  for (const bool join : {true, false}) {
    joins = join;
    was_handled = false;
    while (!was_handled) is_spinning = true;
    is_spinning = false;
  }
}
