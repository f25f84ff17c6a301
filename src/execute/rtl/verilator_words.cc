#include "execute/rtl/verilator_words.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include <fstream>
#include <ranges>

#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

// It stands for what was left out, so that the words on either side do not become neighbours.
constexpr const char* kIdleOption = "-Wno-fatal";
constexpr std::size_t kMostWordsInPath = 16;

std::unexpected<Error> FailAsDoubtful(std::string_view word) {
  return Fail(ErrorKind::kNotFound, "Verilator's record of its arguments leaves {} in doubt; put that in a file for -f",
              word);
}

Words SplitAt(char separator, std::string_view text) {
  Words words;
  for (const auto& word : std::views::split(text, separator)) words.emplace_back(word.begin(), word.end());
  return words;
}

// Only the makefile shows whether `-CFLAGS -O2 -DWIDE` had a macro for the RTL.
std::string WithoutCompilersFlags(std::string arguments, std::string_view makefile) {
  static const RE2 kListed(R"(\s+(.*) \\)");
  Words values;
  ForEachLine(makefile, [&](std::string_view line) {
    if (std::string value; RE2::FullMatch(line, kListed, &value)) values.push_back(value);
  });
  std::ranges::sort(values, std::greater(), &std::string::size);
  arguments += ' ';
  for (std::string& value : values) {
    std::ranges::replace(value, '"', '_');
    RE2::Replace(&arguments, "--?(?:C|LD)FLAGS +" + RE2::QuoteMeta(value) + " ", fmt::format("{} ", kIdleOption));
  }
  return arguments;
}

class WordReader {
 public:
  WordReader(const VerilatorCall& call, std::string_view makefile, const fs::path& folder)
      : call_(call), folder_(folder), parts_(SplitAt(' ', WithoutCompilersFlags(call.arguments, makefile))) {}

  Result<Words> Read() {
    static const RE2 kForMake("--?MAKEFLAGS");
    static const RE2 kForCompiler("--?(?:C|LD)FLAGS");
    static const RE2 kAssignment(R"(^['_]?\w+[:+?]?=)", RE2::Latin1);
    Words words;
    bool has_make = false;
    while (at_ < parts_.size()) {
      const std::string& part = parts_[at_];
      const bool is_for_compiler = RE2::FullMatch(part, kForCompiler);
      const bool is_number = part.find_first_not_of("0123456789") == std::string::npos;
      if (part.empty() || (has_make && is_number && words.back() == kIdleOption)) {  // As of make's "-j 4".
        ++at_;
      } else if (is_for_compiler || RE2::FullMatch(part, kForMake)) {
        has_make |= !is_for_compiler;
        if (++at_ < parts_.size()) TRY(SkipShellWord());
        if (is_for_compiler && HasDefinition(at_, parts_.size())) return FailAsDoubtful(part);
        words.emplace_back(kIdleOption);
      } else if (IsDefinition(part)) {
        words.push_back(TRY(TakeDefinition()));
      } else if (has_make && RE2::PartialMatch(part, kAssignment) && !IsFile(at_) &&
                 (words.back() == kIdleOption || EndOfShellWord() > at_ + 1)) {
        TRY(SkipShellWord());
      } else {
        words.push_back(TakeUntil(EndOfPath(at_)));
      }
    }
    return words;
  }

 private:
  std::string Joined(std::size_t begin, std::size_t end) const {
    return fmt::to_string(fmt::join(std::span(parts_).subspan(begin, end - begin), " "));
  }
  std::string TakeUntil(std::size_t end) { return Joined(std::exchange(at_, end), end); }

  bool HasDefinition(std::size_t begin, std::size_t end) const {
    return std::ranges::any_of(std::span(parts_).subspan(begin, end - begin), IsDefinition);
  }

  // After the first part from `begin` that ends in `last`.
  std::optional<std::size_t> EndWith(char last, std::size_t begin) const {
    for (std::size_t i = begin; i < parts_.size(); ++i) {
      if (parts_[i].ends_with(last)) return i + 1;
    }
    return std::nullopt;
  }

  // A shell reads what is meant for `make`, so quotation marks and backslashes join its parts.
  std::size_t EndOfShellWord() const {
    const std::string& first = parts_[at_];
    const bool opens =
        first.ends_with("=_") || ((first.contains("=_") || first.starts_with('_')) && !first.ends_with('_'));
    if (opens) return EndWith('_', at_ + 1).value_or(at_ + 1);
    std::size_t quotes = 0;
    for (std::size_t i = at_; i < parts_.size(); ++i) {
      quotes += std::ranges::count(parts_[i], '\'');
      if (quotes % 2 == 0 && !parts_[i].ends_with('\\')) return i + 1;
    }
    return at_ + 1;
  }

  Result<> SkipShellWord() {
    const std::string& first = parts_[at_];
    const std::size_t end = EndOfShellWord();
    static const RE2 kOpensQuotation(R"(=_-[^_]*$)", RE2::Latin1);
    const bool is_surely_quoted = (first.contains('\'') && !first.contains("\\'")) || first.ends_with('\\') ||
                                  RE2::PartialMatch(first, kOpensQuotation);
    if (!is_surely_quoted && HasDefinition(at_ + 1, end)) return FailAsDoubtful(first);
    at_ = end;
    return {};
  }

  bool Exists(const std::string& path) const {
    std::error_code error;
    return fs::exists(folder_ / path, error);
  }

  std::size_t EndOfPath(std::size_t begin) const {
    static const RE2 kOption(R"(^(?:-I|\+incdir\+))");
    std::size_t end = begin + 1;
    for (std::size_t tried = end + 1; tried <= std::min(parts_.size(), begin + kMostWordsInPath); ++tried) {
      if (parts_[tried - 1].empty()) continue;
      std::string text = Joined(begin, tried);
      RE2::Replace(&text, kOption, "");
      const auto continues = [&](const fs::path& path) { return path.native().starts_with(text); };
      if (Exists(text) || std::ranges::any_of(call_.sources, continues, &VerilatorCall::Source::path) ||
          std::ranges::any_of(call_.written, continues))
        end = tried;
    }
    return end;
  }

  bool IsKnownFile(std::size_t at) const {
    std::error_code error;
    const fs::path name = fs::path(parts_[at]).filename();
    const auto has_name = [&](const VerilatorCall::Source& source) {
      return source.path.filename() == name || source.path.stem() == name;
    };
    return fs::is_regular_file(folder_ / parts_[at], error) || EndOfPath(at) > at + 1 ||
           std::ranges::any_of(call_.sources, has_name);
  }

  // Verilator expands variables in a path, and only passes C++ on.
  bool IsFile(std::size_t at) const {
    static const RE2 kFile(R"(\$[A-Z_({]|\.(?:c|cc|cpp|cxx|sp|a|o|so)$)", RE2::Latin1);
    return !parts_[at].empty() && (IsKnownFile(at) || RE2::PartialMatch(parts_[at], kFile));
  }

  // A value goes on until an option or a file.
  Result<std::string> TakeDefinition() {
    static const RE2 kOption(R"(^(?:(?:--?|\+)[A-Za-z]|\+1364-|\+1800-))");
    const std::string& first = parts_[at_];
    if (!first.contains('=')) return TakeUntil(at_ + 1);
    std::size_t next = at_ + 1;
    while (next < parts_.size() && !RE2::PartialMatch(parts_[next], kOption) && !IsFile(next)) ++next;
    std::size_t end = next;
    while (parts_[end - 1].empty()) --end;
    // The last parts may be the start of a path that cannot be found from here.
    if (end > at_ + 1 && next < parts_.size() && !RE2::PartialMatch(parts_[next], kOption) && !IsKnownFile(next))
      return FailAsDoubtful(first);
    if (first.starts_with("-D") || first.starts_with("--D")) return WithQuotes(TakeUntil(end), /*has_more=*/false);
    if (first.starts_with('+')) {
      Words macros = SplitAt('+', TakeUntil(end));
      for (std::size_t i = 0; i < macros.size(); ++i) {
        const auto closes = [](const std::string& macro) { return macro.ends_with('_'); };
        macros[i] = TRY(WithQuotes(macros[i], std::ranges::any_of(macros | std::views::drop(i + 1), closes)));
      }
      return fmt::to_string(fmt::join(macros, "+"));
    }
    // A parameter's value is a literal, and only a string can begin so.
    const std::size_t value = first.find('=') + 1;
    if (first[value] != '_') return TakeUntil(end);
    if (!parts_[end - 1].ends_with('_') || Joined(at_, end).size() == value + 1) end = EndWith('_', end).value_or(end);
    std::string word = TakeUntil(end);
    word[value] = word.back() = '"';
    return word;
  }

  // Verilator records each quotation mark as an underscore. `has_more` is whether one ends a later macro of the word.
  Result<std::string> WithQuotes(std::string macro, bool has_more) const {
    static const RE2 kFirstName(R"(^(\w*))", RE2::Latin1);
    static const RE2 kLastName(R"((\w*)$)", RE2::Latin1);
    const std::size_t start = macro.find('=') + 1;
    if (start == 0 || macro[start] != '_') return macro;
    const std::string value = macro.substr(start);
    if (value.size() == 1 || !value.ends_with('_')) {
      if (has_more || EndWith('_', at_)) return FailAsDoubtful(macro);
      return macro;
    }
    std::string first;
    std::string last;
    RE2::PartialMatch(value, kFirstName, &first);
    RE2::PartialMatch(value, kLastName, &last);
    if (IsNameInRtl(first) && IsNameInRtl(last)) return FailAsDoubtful(macro);
    macro[start] = macro.back() = '"';
    return macro;
  }

  bool IsNameInRtl(const std::string& name) const {
    if (name.find_first_not_of('_') == std::string::npos) return false;
    const RE2 whole(R"(\b)" + name + R"(\b)", RE2::Latin1);
    for (const VerilatorCall::Source& source : call_.sources) {
      std::ifstream file(folder_ / source.path);
      for (std::string line; std::getline(file, line);) {
        if (line.contains(name) && RE2::PartialMatch(line, whole)) return true;
      }
    }
    return false;
  }

  const VerilatorCall& call_;
  const fs::path& folder_;
  const Words parts_;  // Between spaces. Two spaces have an empty one between them.
  std::size_t at_ = 0;
};

}  // namespace

bool IsDefinition(std::string_view word) {
  static const RE2 kDefinition(R"(^(?:--?(?:[DG]|pvalue\+)|\+define\+))", RE2::Latin1);
  return RE2::PartialMatch(word, kDefinition);
}

Result<Words> WordsOf(const VerilatorCall& call, std::string_view makefile, const fs::path& folder) {
  return WordReader(call, makefile, folder).Read();
}

}  // namespace tine
