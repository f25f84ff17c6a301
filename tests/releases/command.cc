// A Linux command for frozen runs: it forks, pipes, starts threads and draws entropy, writes that to the file that its
// first argument names, and exits with its second.
#include <sys/random.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>

int main(int /*argc*/, char** argv) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) return 2;
  if (fork() == 0) {
    const auto send = [&](char letter) {
      for (int i = 0; i < 8 && write(ends[1], &letter, 1) == 1; ++i) std::this_thread::yield();
    };
    const std::jthread first(send, 'a');
    const std::jthread second(send, 'b');
    return 0;
  }
  close(ends[1]);
  std::string letters;
  for (char letter = 0; read(ends[0], &letter, 1) == 1;) letters += letter;
  unsigned drawn = 0;
  if (wait(nullptr) < 0 || getrandom(&drawn, sizeof drawn, 0) < 0) return 2;
  std::ofstream(argv[1]) << letters << ' ' << drawn << '\n';
  std::printf("%s %u\n", letters.c_str(), drawn);
  return std::stoi(argv[2]);
}
