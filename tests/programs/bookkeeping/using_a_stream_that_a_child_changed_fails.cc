// A parent never gets its child's files. Using a stream that the child put on another file fails, rather than reach
// the old file or none.
//
// each: open reopen assign emplace tell
// failure: a file that a child opened

#include <tine/tine.h>

#include <fstream>
#include <optional>
#include <string>

int main(int, char** argv) {
  const std::string mode = argv[1];
  std::optional<std::ofstream> log(std::in_place);
  if (mode != "open") log->open("/dev/null");
  tine::fork([&] {
    if (mode == "assign") return void(*log = std::ofstream("/dev/null"));
    if (mode == "emplace") return void(log.emplace("/dev/null"));
    if (log->is_open()) log->close();
    log->open("/dev/null");
  }).join();
  if (mode == "tell") return log->tellp() < 0;
  *log << "lost";
}
