// Jobs that ask for what is fixed or forbidden, and jobs with bugs.
#pragma once

#include <sys/socket.h>
#include <tine/tine.h>
#include <unistd.h>
#include <x86intrin.h>

#include <cstdio>
#include <fstream>
#include <functional>
#include <iomanip>
#include <iostream>
#include <random>
#include <regex>
#include <thread>

template <class Exception>
const char* Throws(auto call) {
  try {
    call();
  } catch (const Exception&) {
    return "throws";
  }
  return "returns";
}

inline int Depth(int left) {
  return left == 0 ? 0 : 1 + tine::fork([=] { return Depth(left - 1); }).join();
}

// Each line starts with the number of its promise. The last four children must fail.
inline void Rules() {
  const std::function<void()> children[] = {
      [] {
        tine::Task<int> task = tine::fork([] { return 1; });
        task.join();
        std::printf("22 %s\n", Throws<std::logic_error>([&] { task.join(); }));
        std::printf("22 %s\n", Throws<std::runtime_error>([] { tine::input("none"); }));
        std::printf("22 %s\n", Throws<std::invalid_argument>([] { tine::output("../up", {}); }));
      },
      [] {
        const auto allocate = [] { void* volatile block = operator new(2 << 20); };
        tine::fork([&] { std::printf("22 %s\n", Throws<std::bad_alloc>(allocate)); }, {.heap_bytes = 1 << 20}).join();
      },
      [] { std::printf("22 depth %d\n", Depth(254)); },
      [] {
        char host[64];
        gethostname(host, sizeof host);
        std::printf("23 %d %d %s %u\n", getpid(), getuid(), host, std::thread::hardware_concurrency());
      },
      [] {
        std::mt19937 engine;
        engine.discard(9999);
        std::cout << "24 " << engine() << ' ' << std::regex_replace("a12b345", std::regex("[0-9]+"), "<$&>") << ' '
                  << std::setprecision(18) << std::sqrt(std::stold("2")) << std::endl;
      },
      [] {
        for (const char* path : {"/etc/passwd", "/proc/self/maps", "/in/../etc/passwd"})
          std::printf("79 %d\n", std::ifstream(path).is_open());
      },
      [] { std::thread([] {}).join(); },
      [] { std::printf("23 %d\n", fork()); },
      [] { std::printf("23 %d\n", socket(AF_INET, SOCK_STREAM, 0)); },
      [] { std::printf("5 %llu\n", __rdtsc()); },
  };
  tine::fork_each(std::size(children), [&](std::size_t i) { children[i](); }).join_all();
}

// What its children find goes to stderr, and so into the output hash. Each eighth stores through a wild pointer.
inline void Buggy(std::size_t width, auto spin) {
  for (int round = 0; round < 2; ++round) {
    tine::fork_each(width, [&](std::size_t i) {
      spin(i);
      volatile unsigned long on_stack[512];
      auto* volatile freed = new volatile unsigned long[100 + i]{i, i, i};
      delete[] freed;
      auto* volatile fresh = new volatile unsigned long[90 + 300 * i];
      unsigned long sum = 0;
      for (int at = 0; at < 512; ++at) sum = 31 * sum + on_stack[at] + freed[at] + fresh[at];
      std::fprintf(stderr, "%p %p %lx\n", on_stack, fresh, sum);
      if (i % 8 == 0) *reinterpret_cast<volatile int*>(sum | 1ul << 62) = 1;
    }).join_all();
  }
}
