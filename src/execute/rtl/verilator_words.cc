#include "execute/rtl/verilator_words.h"

#include <fmt/ranges.h>
#include <re2/re2.h>
#include <unistd.h>

#include <ranges>

#include "base/small_file.h"
#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

constexpr std::size_t kMostWordsInPath = 16;

Words SplitAt(char separator, std::string_view text) {
  Words words;
  for (const auto& word : std::views::split(text, separator)) words.emplace_back(word.begin(), word.end());
  return words;
}

std::string AsRecorded(std::string text) {
  std::ranges::replace_if(text, [](char each) { return each == '"' || each == '\n'; }, '_');
  return text;
}

// Only the makefile shows whether `-CFLAGS -O2 -DWIDE` had a macro for the RTL.
std::string WithoutCompilersFlags(std::string arguments, std::string_view makefile) {
  static const RE2 kListed(R"(\s+(.*) \\)");
  Words values;
  ForEachLine(makefile, [&](std::string_view line) {
    if (std::string value; RE2::FullMatch(line, kListed, &value)) values.push_back(AsRecorded(value));
  });
  std::ranges::sort(values, std::greater(), &std::string::size);
  arguments += ' ';
  // An idle option keeps the words on either side apart.
  for (const std::string& value : values)
    RE2::Replace(&arguments, "--?(?:C|LD)FLAGS +" + RE2::QuoteMeta(value) + " ", "-Wno-fatal ");
  return arguments;
}

class WordReader {
 public:
  WordReader(const VerilatorCall& call, std::string_view makefile, const fs::path& folder)
      : call_(call), folder_(folder), parts_(SplitAt(' ', WithoutCompilersFlags(call.arguments, makefile))) {}

  Words Read() {
    static const RE2 kDefinition(R"(^(?:--?(?:[DG]|pvalue\+)|\+define\+)[^=]*=)", RE2::Latin1);
    static const RE2 kForOthers("--?(?:MAKE|C|LD)FLAGS");
    static const RE2 kForMake(R"(^['_]?\w+[:+?]?=)", RE2::Latin1);
    Words words;
    while (at_ < parts_.size()) {
      const std::string& part = parts_[at_];
      if (RE2::FullMatch(part, kForOthers)) {
        at_ += 2;
      } else if (part.empty() || (RE2::PartialMatch(part, kForMake) && !IsFile(at_))) {
        ++at_;
      } else {
        words.push_back(RE2::PartialMatch(part, kDefinition) ? TakeDefinition() : TakeUntil(EndOfPath(at_)));
      }
    }
    return words;
  }

 private:
  std::string Joined(std::size_t begin, std::size_t end) const {
    return fmt::to_string(fmt::join(std::span(parts_).subspan(begin, end - begin), " "));
  }
  std::string TakeUntil(std::size_t end) { return Joined(std::exchange(at_, end), end); }

  std::size_t EndOfPath(std::size_t begin) const {
    static const RE2 kOption(R"(^(?:-I|\+incdir\+))");
    std::size_t end = begin + 1;
    for (std::size_t tried = end + 1; tried <= std::min(parts_.size(), begin + kMostWordsInPath); ++tried) {
      std::string text = Joined(begin, tried);
      RE2::Replace(&text, kOption, "");
      if (std::error_code error; !parts_[tried - 1].empty() && fs::exists(folder_ / text, error)) end = tried;
    }
    return end;
  }

  // Verilator expands variables in a path, looks for a module's file, and only passes C++ on.
  bool IsFile(std::size_t at) const {
    static const RE2 kFile(R"(\$[A-Z_({]|\.(?:c|cc|cpp|cxx|sp|a|o|so)$)", RE2::Latin1);
    const fs::path name = fs::path(parts_[at]).filename();
    const auto has_name = [&](const VerilatorCall::Source& source) {
      return source.path.filename() == name || source.path.stem() == name;
    };
    return RE2::PartialMatch(parts_[at], kFile) || EndOfPath(at) > at + 1 ||
           std::ranges::any_of(call_.sources, has_name);
  }

  // A value goes on until an option or a file. Underscores at both its ends stand for quotation marks.
  std::string TakeDefinition() {
    static const RE2 kOption(R"(^(?:(?:--?|\+)[A-Za-z]|\+1364-|\+1800-))");
    static const RE2 kString(R"(^([^=]*=)_(.*)_$)", RE2::Latin1);
    static const RE2 kStringInList(R"(=_([^+]*)_(\+|$))", RE2::Latin1);
    static const RE2 kOpenString(R"(--?(?:G|pvalue\+)[^=]*=_(?:.*[^_])?)", RE2::Latin1);
    std::size_t end = at_ + 1;
    while (end < parts_.size() && !RE2::PartialMatch(parts_[end], kOption) && !IsFile(end)) ++end;
    while (parts_[end - 1].empty()) --end;
    // A parameter's value is a literal, and only a string can begin so.
    while (end < parts_.size() && RE2::FullMatch(Joined(at_, end), kOpenString)) ++end;
    std::string word = TakeUntil(end);
    word.starts_with('+') ? RE2::GlobalReplace(&word, kStringInList, R"(="\1"\2)")
                          : RE2::GlobalReplace(&word, kString, R"(\1"\2")");
    return word;
  }

  const VerilatorCall& call_;
  const fs::path& folder_;
  const Words parts_;  // Between spaces. Two spaces have an empty one between them.
  std::size_t at_ = 0;
};

}  // namespace

std::optional<RunningVerilator> FindAncestorWith(const VerilatorCall& call) {
  static const RE2 kParent(R"(\nPPid:\s*(\d+))", RE2::Latin1);
  for (pid_t pid = getppid(); pid > 0;) {
    const fs::path process = fmt::format("/proc/{}", pid);
    const Words all = SplitAt('\0', ReadSmallFile(process / "cmdline").value_or(""));
    // The first is the program, and the last is what follows the last word's end.
    const Words words = all.size() > 2 ? Words(all.begin() + 1, all.end() - 1) : Words();
    if (std::error_code error; AsRecorded(fmt::to_string(fmt::join(words, " "))) == call.arguments)
      return RunningVerilator{words, fs::read_symlink(process / "cwd", error)};
    if (!RE2::PartialMatch(ReadSmallFile(process / "status").value_or(""), kParent, &pid)) break;
  }
  return std::nullopt;
}

Words WordsOf(const VerilatorCall& call, std::string_view makefile, const fs::path& folder) {
  return WordReader(call, makefile, folder).Read();
}

}  // namespace tine
