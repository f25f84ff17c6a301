#include "toolchain/guest/linux/shell_command.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

namespace tine::guest {
namespace {

struct Operator {
  std::string_view text;
  int descriptor;
  int flags;
};
constexpr int kReplace = O_WRONLY | O_CREAT | O_TRUNC, kAppend = O_WRONLY | O_CREAT | O_APPEND;
constexpr auto kOperators = std::to_array<Operator>({{"2>&", 2, -1},
                                                     {"2>>", 2, kAppend},
                                                     {"2>", 2, kReplace},
                                                     {">>", 1, kAppend},
                                                     {">", 1, kReplace},
                                                     {"<", 0, O_RDONLY}});
constexpr std::string_view kSpecial = "|&;()$`\\*?[#~\n";

void SkipBlanks(std::string_view& text) { text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size())); }

std::optional<PrivateString> TakeWord(std::string_view& text) {
  SkipBlanks(text);
  PrivateString word;
  std::size_t end = 0;
  char quote = 0;
  for (; end < text.size() && (quote != 0 || !std::string_view(" \t<>").contains(text[end])); ++end) {
    const char c = text[end];
    if (quote == 0 ? c == '\'' || c == '"' : c == quote) {
      quote = quote == 0 ? c : '\0';
    } else if ((quote == 0 && kSpecial.contains(c)) || (quote == '"' && std::string_view("$`\\").contains(c))) {
      return std::nullopt;
    } else {
      word += c;
    }
  }
  const bool is_number = text.find_first_not_of("0123456789") == end;
  text.remove_prefix(end);
  const bool names_descriptor = is_number && (text.starts_with('<') || text.starts_with('>'));
  return end == 0 || quote != 0 || names_descriptor ? std::nullopt : std::optional(word);
}

}  // namespace

std::optional<SimpleCommand> ParseSimpleCommand(std::string_view text) {
  SimpleCommand command;
  for (SkipBlanks(text); !text.empty(); SkipBlanks(text)) {
    const auto* found =
        std::ranges::find_if(kOperators, [&](const Operator& one) { return text.starts_with(one.text); });
    if (found != kOperators.end()) text.remove_prefix(found->text.size());
    std::optional<PrivateString> word = TakeWord(text);
    if (!word) return std::nullopt;
    if (found != kOperators.end()) {
      if (found->flags == -1 && *word != "1") return std::nullopt;
      command.redirections.push_back({found->descriptor, found->flags, *std::move(word)});
    } else if (!command.words.empty() || *word != "exec") {
      command.words.push_back(*std::move(word));
    }
  }
  if (command.words.empty() || command.words.front().contains('=')) return std::nullopt;
  return command;
}

}  // namespace tine::guest
