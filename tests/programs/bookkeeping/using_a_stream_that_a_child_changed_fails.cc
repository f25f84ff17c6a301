// A parent never gets its child's files. Using a stream that the child put on another file fails, rather than reach
// the old file or none.
//
// each: open reopen swap assign emplace returned tell
// input: word=abc
// failure: a stream that a child opened, moved or swapped

#include <tine/tine.h>

#include <fstream>
#include <optional>
#include <string>

int main(int, char** argv) {
  const std::string mode = argv[1];
  std::optional<std::ofstream> log(std::in_place);
  std::ofstream other("/dev/null");
  if (mode != "open") log->open("/dev/null");
  if (mode == "returned") {
    std::ifstream in("/in/word");
    return tine::fork([&] { return in.get(), std::move(in); }).join().get() == EOF;
  }
  tine::fork([&] {
    if (mode == "swap") return log->swap(other);
    if (mode == "assign") return void(*log = std::ofstream("/dev/null"));
    if (mode == "emplace") return void(log.emplace("/dev/null"));
    if (log->is_open()) log->close();
    log->open("/dev/null");
  }).join();
  if (mode == "tell") return log->tellp() < 0;
  *log << "lost";
}
