#include "tools/cli/script_arguments.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <vector>

namespace tine {
namespace {

std::string_view LastLineOf(std::string_view script) {
  script = script.substr(0, script.find_last_not_of(" \t\n") + 1);
  return script.substr(script.rfind('\n') + 1);
}

bool MayEndInComment(std::string_view script) {
  const std::string_view line = LastLineOf(script);
  return line.starts_with('#') || line.contains(" #") || line.contains("\t#") || line.contains(";#");
}

// Whether its last line is a word that follows a <<.
bool MayEndHereDocument(std::string_view script) {
  const auto skip = [](std::string_view text, std::string_view letters) {
    return text.substr(std::min(text.find_first_not_of(letters), text.size()));
  };
  const std::string_view word = skip(LastLineOf(script), "\t");
  for (std::size_t at = script.find("<<"); at != std::string_view::npos; at = script.find("<<", at + 1)) {
    if (skip(script.substr(at), "<- \t'\"\\").starts_with(word)) return true;
  }
  return false;
}

struct SimpleCommand {
  std::string joint;    // What joins it to the one before, such as | or &&.
  std::string program;  // Without its folder.
  std::string verb;     // The word after that.
  std::size_t end = 0;  // Its place in the script.
};

// It knows quotes, comments and redirections, but takes a compound command's words as any others.
std::vector<SimpleCommand> CommandsOf(std::string_view script) {
  static const LazyRE2 kToken = {.pattern_ =
                                     R"((?s)(?:[ \t]|\\\n|#[^\n]*)*(?:(&&|\|\||[|;&\n])|)"
                                     R"(((?:[<>]&|>\||\\.|'[^']*'|"(?:\\.|[^"\\])*"|`[^`]*`|\$\([^)]*\)|[^\s|;&])+)))",
                                 .options_ = RE2::Latin1};
  static const LazyRE2 kNoProgram = {.pattern_ = R"(\w+=|\d*[<>]|(?:exec|time|!)$)", .options_ = RE2::Latin1};
  std::vector<SimpleCommand> commands(1);
  re2::StringPiece rest(script);
  for (std::string joint, word; RE2::Consume(&rest, *kToken, &joint, &word);) {
    if (!joint.empty()) {
      if (commands.back().end > 0) commands.push_back({.joint = joint});
      continue;
    }
    SimpleCommand& command = commands.back();
    command.end = script.size() - rest.size();
    if (!command.program.empty() && command.verb.empty()) command.verb = word;
    if (re2::StringPiece start(word); command.program.empty() && !RE2::Consume(&start, *kNoProgram)) {
      command.program = word.substr(word.rfind('/') + 1);
    }
  }
  if (commands.back().end == 0) commands.pop_back();
  return commands;
}

bool IsSimulator(const SimpleCommand& command) {
  static const LazyRE2 kName = {.pattern_ = R"(vvp|ghdl|nvc|simv|V\w+)"};
  static const LazyRE2 kBuild = {.pattern_ = R"(ghdl (?:-[aeims]|analy[sz]e|elaborate|import|make|syntax))"};
  const bool only_builds = RE2::FullMatch(command.program + " " + command.verb, *kBuild);
  return RE2::FullMatch(command.program, *kName) && !only_builds;
}

// One that a script runs after its simulator, to look at what that wrote or to tidy up.
bool IsUtility(const SimpleCommand& command) {
  static const LazyRE2 kName = {
      .pattern_ = R"(:|\[|true|false|exit|wait|sleep|test|echo|printf|cat|tee|head|tail|[ef]?grep|sed|awk|sort|wc|)"
                  R"(diff|cmp|ls|rm|cp|mv|touch|gzip|xz|tar)"};
  return RE2::FullMatch(command.program, *kName);
}

// The command that they were more likely meant for than the last. Null if there is none.
const SimpleCommand* RivalOfLast(const std::vector<SimpleCommand>& commands) {
  if (commands.size() < 2 || IsSimulator(commands.back())) return nullptr;
  const auto earlier = commands.rbegin() + 1;
  if (const auto simulator = std::find_if(earlier, commands.rend(), IsSimulator); simulator != commands.rend()) {
    return &*simulator;
  }
  const SimpleCommand& last = commands.back();
  if (!IsUtility(last) && last.joint != "|" && last.joint != "||") return nullptr;
  const auto other = std::find_if_not(earlier, commands.rend(), IsUtility);
  return other != commands.rend() ? &*other : nullptr;
}

}  // namespace

std::optional<std::string> DescribeLostArguments(std::string_view script) {
  if (MayEndHereDocument(script)) {
    return "this test's arguments would follow the last line of its 'command', which ends a "
           R"(here-document; write that command as a function, with "$@" where they belong, and call it last)";
  }
  if (MayEndInComment(script)) {
    return "this test's arguments would follow a # in the last line of its 'command', and a comment "
           "would hide them; move the # to an earlier line";
  }
  static const LazyRE2 kTakesThem = {.pattern_ = R"(\$\{?[@*1-9])", .options_ = RE2::Latin1};
  if (RE2::PartialMatch(script, *kTakesThem)) return std::nullopt;
  const std::vector<SimpleCommand> commands = CommandsOf(script);
  const SimpleCommand* const rival = RivalOfLast(commands);
  if (rival == nullptr) return std::nullopt;
  const std::string_view rest = script.substr(rival->end, commands.back().end - rival->end);
  return fmt::format(
      "this test's arguments would go to {}, which ends its 'command', and not to {}; put \"$@\" where they belong, as "
      "in command = '''run() {{ {} \"$@\"{}; }}; run'''",
      commands.back().program, rival->program, script.substr(0, rival->end), rest);
}

}  // namespace tine
