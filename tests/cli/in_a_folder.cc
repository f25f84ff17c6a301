// Knows nothing of Tine, and uses its current folder as a bench might.
#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <set>
#include <string>

namespace {

namespace fs = std::filesystem;

int UseFiles(const fs::path& absolute) {
  const std::set<fs::path> names(fs::directory_iterator("."), {});
  for (const fs::path& name : names) std::cout << name << ' ' << fs::is_directory(name) << '\n';
  std::size_t lines = 0;
  std::ifstream rom(absolute / "roms/a.hex");
  for (std::string line; std::getline(rom, line);) lines += line == "aa" ? 1 : 0;
  const auto* mapped =
      static_cast<const char*>(mmap(nullptr, 1'500'000, PROT_READ, MAP_PRIVATE, open("roms/a.hex", O_RDONLY), 0));
  std::cout << lines << ' ' << fs::file_size("roms/a.hex") << ' ' << std::string(mapped + 1'499'997, 3);
  std::cout << std::ifstream("absent").is_open() << std::ifstream("link/kept").rdbuf();

  std::ofstream("log", std::ios::app) << std::cin.rdbuf();
  fs::create_directories("logs/empty");
  std::ofstream("logs/new") << "new";
  fs::remove("stale");
  fs::remove("roms/old");
  fs::remove("spare");
  std::ofstream("spare") << "made again";
  fs::remove_all("link");
  fs::rename("draft", absolute / "final");
  std::cout << fs::exists("stale") << fs::exists("draft") << std::ifstream("log").rdbuf();
  std::cerr << "to stderr\n";
  return 7;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argv[1];
  if (mode == "crash") return *static_cast<volatile char*>(argv[argc]);
  if (mode == "print") std::cout << std::ifstream(argv[2]).rdbuf();
  while (mode == "chatter") {
    std::cout << "again\n" << std::flush;
    for (volatile int spin = 0; spin < 50'000'000; spin = spin + 1) continue;
  }
  if (mode != "files") return 0;
  std::cout << argc << argv[3] << '\n';
  return UseFiles(argv[2]);
}
