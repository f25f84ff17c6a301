// A logger may keep its text anywhere. That still arrives once and in order, and the logger is not synced needlessly.
//
// each: characters strings second_base wide
// stdout: [before][0][1][flushed][merged][meanwhile][last words][end]

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <string>

template <class Char>
struct ByCharacter : std::basic_streambuf<Char> {
  using Int = std::char_traits<Char>::int_type;
  Int overflow(Int character) override {
    text += static_cast<char>(character);
    return character;
  }
  int sync() override {
    std::printf("[%s]", text.c_str());
    text.clear();
    return 0;
  }
  std::string text;
};

struct ByString : ByCharacter<char> {
  std::streamsize xsputn(const char* from, std::streamsize size) override {
    text.append(from, size);
    return size;
  }
};

struct Named {
  virtual ~Named() = default;
};

struct SecondBase final : Named, ByCharacter<char> {
  int overflow(int character) override {
    text += static_cast<char>(character);
    return character;
  }
};

template <class Logger, class Stream>
void Use(Stream& out) {
  Logger logger;
  auto* const usual = out.rdbuf(&logger);
  out << "before";
  tine::parallel_for(2, [](size_t) {});  // Silent children do not conflict in it.
  tine::parallel_for(2, [&](size_t i) { out << i; }, {.keep = tine::only()});
  tine::fork([&] { out << "flushed" << std::flush; }).join();
  tine::fork([&] { out << "merged"; }).join();
  tine::Group failing = tine::fork_each(1, [&](size_t) { out << "last words", std::abort(); });
  out << "meanwhile";
  failing.join_all();
  out << "end" << std::flush;
  out.rdbuf(usual);
  std::puts("");
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  if (kind == "characters") Use<ByCharacter<char>>(std::cout);
  if (kind == "strings") Use<ByString>(std::clog);
  if (kind == "second_base") Use<SecondBase>(std::cout);
  if (kind == "wide") Use<ByCharacter<wchar_t>>(std::wcout);
}
