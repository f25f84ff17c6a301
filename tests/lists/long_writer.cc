// Prints argv[1] numbered lines, writes a waveform of argv[2] bytes, and then done.log; and hangs.
#include <cstdio>
#include <cstdlib>

int main(int /*argc*/, char** argv) {
  for (long line = 0, lines = std::strtol(argv[1], nullptr, 10); line < lines; ++line) {
    std::printf("retired %08ld: and the rest of a line of an ordinary trace\n", line);
  }
  std::fflush(stdout);
  std::FILE* wave = std::fopen("wave.vcd", "w");
  for (long byte = 0, bytes = std::strtol(argv[2], nullptr, 10); byte < bytes; byte += 10) {
    std::fprintf(wave, "#%08ld\n", byte);
  }
  std::fflush(nullptr);
  std::FILE* mark = std::fopen("done.log", "w");
  std::fputs("done\n", mark);
  std::fflush(mark);
  for (volatile bool hangs = true; hangs;) continue;
}
