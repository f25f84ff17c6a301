// The C++ library's prebuilt reading functions store what they fill. Each child changes other bytes than its sibling.
//
// each: int long_long bad_number word string line getline read sgetn to_chars from_chars
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <charconv>
#include <sstream>
#include <string>

int number;
long long wide_number;
double real;
char text[32] = "aa", digits[8] = "11";
std::string word = "aa";

void Store(const std::string& how, bool first) {
  std::istringstream numbers(first ? "1" : "256"), words(first ? "ba" : "ab");
  if (how == "int") numbers >> number;
  if (how == "long_long") numbers >> wide_number;
  if (how == "bad_number") (first ? words : numbers) >> number;
  if (how == "word") words >> text;
  if (how == "string") words >> word;
  if (how == "line") std::getline(words, word);
  if (how == "getline") words.getline(text, sizeof text);
  if (how == "read") words.read(text, 2);
  if (how == "sgetn") words.rdbuf()->sgetn(text, 2);
  if (how == "to_chars") std::to_chars(digits, digits + 8, first ? 21. : 12.);
  if (how == "from_chars") std::from_chars(&"20"[first], &"20"[first + 1], real);
}

int main(int, char** argv) {
  tine::parallel_for(2, [&](size_t i) { Store(argv[1], i == 0); });
}
