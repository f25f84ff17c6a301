// A bench that only leaves what a real one would: a log, files and coverage.
//   bench SEED LOG_BYTES FILES POINTS [ERROR_LINE]
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>

namespace {

void WriteLog(long bytes, std::mt19937& random) {
  for (long time = 0; bytes > 0; time += 10) {
    bytes -= std::printf("UVM_INFO monitor.sv(71) @ %ld: top.env.bus [BEAT] data 0x%08lx\n", time, random());
  }
}

void WriteFiles(long count, std::mt19937& random) {
  for (long i = 0; i < count; ++i) {
    std::FILE* file = std::fopen(("dump" + std::to_string(i) + ".txt").c_str(), "w");
    std::fprintf(file, "%08lx\n", random());
    std::fclose(file);
  }
}

// No test reaches every tenth point. Some of the others are common, and some are rare.
void WriteCoverage(long points, std::mt19937& random) {
  std::FILE* file = std::fopen("coverage.dat", "w");
  std::fputs("# SystemC::Coverage-3\n", file);
  for (long i = 0; i < points; ++i) {
    const bool is_hit = i % 10 != 0 && random() % (1 << i % 7) == 0;
    std::fprintf(file, "C '\1f\2rtl/unit%ld.sv\1l\2%ld\1page\2v_toggle/unit%ld\1o\2bus[%ld]\1h\2tb.unit%ld' %d\n",
                 i / 100, i % 100, i / 100, i % 32, i / 100, is_hit ? 1 : 0);
  }
  std::fclose(file);
}

}  // namespace

int main(int argc, char** argv) {
  std::mt19937 random(std::atol(argv[1]));
  WriteLog(std::atol(argv[2]), random);
  WriteFiles(std::atol(argv[3]), random);
  if (std::atol(argv[4]) > 0) WriteCoverage(std::atol(argv[4]), random);
  if (argc > 5) {
    std::printf("%%Error: tb.sv:%s: a load gave 0x%08lx\n", argv[5], random());
    return 1;
  }
  std::puts("TEST PASSED");
}
