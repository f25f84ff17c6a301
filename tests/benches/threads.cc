// A SystemC bench. It calls tine_branch() on a thread's own stack, and reads how many steps to take after that.
#include <cstdio>
#include <string>
#include <systemc>

extern "C" void tine_branch();

namespace {

struct Stepper : sc_core::sc_module {
  SC_CTOR(Stepper) { SC_THREAD(Run); }

  void Run() {
    std::puts("booted");
    wait(10, sc_core::SC_PS);
    tine_branch();
    for (int step = 0; step != std::stoi(sc_core::sc_argv()[1]); ++step) {
      std::printf("at %s\n", sc_core::sc_time_stamp().to_string().c_str());
      wait(10, sc_core::SC_PS);
    }
  }
};

}  // namespace

int sc_main(int /*argc*/, char** /*argv*/) {
  Stepper stepper("stepper");
  sc_core::sc_start();
  return 0;
}
