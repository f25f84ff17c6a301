// The C++ library's statics and caches, inline or prebuilt, are first touched by several children at once.

#include <tine/tine.h>

#include <any>
#include <cassert>
#include <charconv>
#include <filesystem>
#include <future>
#include <iomanip>
#include <memory_resource>
#include <regex>
#include <sstream>
#include <string>

int main() {
  tine::parallel_for(3, [](size_t i) {
    assert(std::regex_match("ab12", std::regex("[[:alpha:]]+\\d*\\b", std::regex::icase)));
    assert(std::regex_replace("a", std::regex("(a)"), "$1$1") == "aa");
    char text[32];
    assert(std::to_chars(text, text + 32, i + 0.5).ptr == text + 3 && std::to_string(i).size() == 1);
    assert(std::any_cast<size_t>(std::any(i)) == i && !std::make_error_code(std::errc::io_error).message().empty());
    assert(std::async(std::launch::deferred, [] { return 1; }).get() == 1);
    assert(std::filesystem::path("/a/b.c").extension() == ".c" && std::pmr::vector<int>(100).size() == 100);
    const tm date = {};
    std::wostringstream wide;
    wide << i << 0.5 << std::put_time(&date, L"%c") << std::put_money(100);
  });
}
