#include "execute/judge/signature.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "execute/judge/time_of_timeout.h"

namespace tine {
namespace {

// Gives `on_found` the group that took part in each match, and `on_rest` the text around those, in order.
void Split(std::string_view text, const RE2& pattern, const auto& on_found, const auto& on_rest) {
  std::array<re2::StringPiece, 4> groups;
  std::size_t done = 0;
  while (pattern.Match(text, done, text.size(), RE2::UNANCHORED, groups.data(), groups.size())) {
    const re2::StringPiece found =
        *std::find_if(groups.begin() + 1, groups.end(), [](auto one) { return !one.empty(); });
    const std::size_t start = found.data() - text.data();
    on_rest(text.substr(done, start - done));
    on_found(text.substr(start, found.size()));
    done = start + found.size();
  }
  on_rest(text.substr(done));
}

// As with 'head' or 'hex dump', which begin as the constant 'hEAD does. `text` runs on to the end of the line.
bool BeginsQuotedWords(std::string_view text) {
  static const RE2 kQuoted(R"(^'[A-Za-z_?]+(?:[^\w'][^']*)?'(?:$|[^\w{]))", RE2::Latin1);
  return RE2::PartialMatch(text, kQuoted);
}

// `for_names` stands for hexadecimal that may as well be a name, such as adc2.
std::string WithoutNumbers(std::string_view text, std::string_view for_names) {
  static const RE2 kName(R"((?i)[a-f]+\d{1,2}(?:_\w+)?)", RE2::Latin1);
  static const RE2 kNumber(R"((?i)(0x[0-9a-f_xz]+)"
                           R"(|\d*'s?(?:[bod][\d_xz]+|h[\da-f_xz]+)\b)"       // Verilog's constants.
                           R"(|\b(?:[a-f]*\d[0-9a-f_xz]*|[0-9a-fxz]{8,})\b)"  // Bare hexadecimal, but not "face".
                           R"(|\d+))",
                           RE2::Latin1);
  std::string masked;
  const auto mask = [&](std::string_view number) {
    const std::string_view mark = RE2::FullMatch(number, kName) ? for_names : "#";
    masked += number[0] == '\'' && BeginsQuotedWords({number.begin(), text.end()}) ? number : mark;
  };
  Split(text, kNumber, mask, [&](std::string_view rest) { masked += rest; });
  return masked;
}

// A signature, taken apart at each number and at each word that could be one.
struct Places {
  std::string around;
  std::vector<std::string> words;  // Each with the spaces before it.
};

Places PlacesIn(const std::string& signature) {
  static const RE2 kPlace(R"(( *(?:#|\b[a-fxz][a-fxz_]*\b|\b[A-FXZ][A-FXZ_]*\b)))", RE2::Latin1);
  Places places;
  Split(
      signature, kPlace, [&](std::string_view word) { places.words.emplace_back(word), places.around += '#'; },
      [&](std::string_view rest) { places.around += rest; });
  return places;
}

std::string Masked(const std::string& reason, std::string_view for_names) {
  // mem.read(4096) and cpu.pc:80 have the same form, so a file is known by its ending, or by where a simulator puts it.
  static const RE2 kSourceLine(
      R"((\w+\.(?i:s?v[ahip]?|vhdl?|vams|[ch](?:c|h|pp|xx|\+\+)?|in[cl]|[it]pp|tcc|s|asm|f|f90|py|rs|scala|bsv|tcl))"
      R"((?::\d+|\(\d+\))))"
      R"(|%(?:Error|Fatal)\S* \S*?(\w+\.\w+:\d+):)"
      R"(|UVM_(?:ERROR|FATAL) \S*?(\w+\.\w+\(\d+\)) @)",
      RE2::Latin1);
  // After a word that announces a value: whole bytes, or after its "=" any digits.
  static const RE2 kAnnounced(
      R"((?i)((?:\b|_)(?:got|gave|exp|expected|act|actual|read|wrote|byte|val|value|pc|[a-z]?data|[a-z]?addr|address))"
      R"()(?:([ :]*=[ :=]*)(?:[a-f]+|x+|z+)|([ :=]+)(?:[a-f]{2}|xx|zz)+)\b)",
      RE2::Latin1);
  // Fractions, signs, the names of tasks, and units of simulated time.
  static const RE2 kCompound(R"(-?#(?:\.#)*(?: ?[munpf]s\b)?)", RE2::Latin1);
  // Verilog pads numbers to their greatest width.
  static const RE2 kPadded(R"(([ =@(\[]) +#)", RE2::Latin1);
  // Each checkout has folders of its own. They are dropped from a source line, and from a file's absolute path.
  static const RE2 kFoldersOfSource(R"([^\s"'`(\[<=,:]*/([\w.+-]+\.\w+(?::\d|\(\d+\)|", line \d)))", RE2::Latin1);
  static const RE2 kFoldersOfFile(R"((^|[\s"'`(\[<=])/(?:[^\s"'/]+/)+([\w.+-]+\.[A-Za-z]\w*))", RE2::Latin1);
  // An earlier release's timeouts lack their time.
  static const RE2 kTimeOfTimeout(RE2::QuoteMeta(kBeforeTimeOfTimeout) + R"(\d+)", RE2::Latin1);
  std::string text = reason;
  RE2::Replace(&text, kTimeOfTimeout, "");
  if (text.contains('/')) {
    RE2::GlobalReplace(&text, kFoldersOfSource, R"(\1)");
    RE2::GlobalReplace(&text, kFoldersOfFile, R"(\1\2)");
  }
  std::string signature;
  Split(
      text, kSourceLine, [&](std::string_view line) { signature += line; },
      [&](std::string_view rest) { signature += WithoutNumbers(rest, for_names); });
  RE2::GlobalReplace(&signature, kAnnounced, R"(\1\2\3#)");
  RE2::GlobalReplace(&signature, kCompound, "#");
  RE2::GlobalReplace(&signature, kPadded, R"(\1#)");
  return signature;
}

}  // namespace

std::string SignatureOf(const std::string& reason) { return Masked(reason, "#"); }

std::string EvidenceIn(const std::string& reason) { return Masked(reason, "xx"); }

void Signatures::Add(const std::string& reason) {
  const auto [around, words] = PlacesIn(EvidenceIn(reason));
  std::vector<std::string>& numbers = numbers_[around];
  numbers.resize(words.size());
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (words[i].ends_with('#')) numbers[i] = std::max(numbers[i], words[i]);
  }
}

std::string Signatures::Of(const std::string& reason) const {
  const auto [around, words] = PlacesIn(SignatureOf(reason));
  const auto seen = numbers_.find(around);
  std::string signature;
  for (std::size_t i = 0; const char c : around) {
    if (c != '#') {
      signature += c;
      continue;
    }
    signature += seen == numbers_.end() || seen->second[i].empty() ? words[i] : seen->second[i];
    ++i;
  }
  return signature;
}

}  // namespace tine
