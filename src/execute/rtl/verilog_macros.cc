#include "execute/rtl/verilog_macros.h"

#include <re2/re2.h>

#include <algorithm>

#include "execute/rtl/verilog_tokens.h"

namespace tine {
namespace {

constexpr int kMostDepth = 8;
constexpr std::size_t kMostAddedBytes = 16 << 20;

// Those that commas part within a bracket, each with a space between its tokens.
std::vector<std::string> ItemsWithin(const std::vector<VerilogToken>& tokens, std::size_t bracket) {
  std::vector<std::string> items(1);
  for (std::size_t i = bracket + 1, nested_until = bracket; i < tokens[bracket].partner; ++i) {
    if (tokens[i].text == "," && i > nested_until) {
      items.emplace_back();
    } else {
      items.back().append(items.back().empty() ? "" : " ").append(tokens[i].text);
    }
    nested_until = std::max(nested_until, tokens[i].partner);
  }
  return items;
}

// The token after the indices and members that begin at `i`.
std::size_t AfterPath(const std::vector<VerilogToken>& tokens, std::size_t i) {
  while (tokens[i].text == "[" || tokens[i].text == "." || tokens[i].text == "::")
    i = tokens[i].text == "[" ? tokens[i].partner + 1 : std::min(i + 2, tokens.size() - 1);
  return i;
}

// What ends a copy of the statement, if tokens `first` to `last` begin an assignment's target. Otherwise empty.
std::string RestOfAssignment(const std::vector<VerilogToken>& tokens, std::size_t first, std::size_t last) {
  static const RE2 kAssigns(R"((?:[-+*/%&|^]|<+|>>+)?=|\+\+|--)");
  const VerilogToken& before = tokens[first - 1];
  const std::size_t sign = AfterPath(tokens, last + 1);
  if ((before.kind == VerilogToken::Kind::kSign && !std::string_view(";):").contains(before.text)) ||
      !RE2::FullMatch(tokens[sign].text, kAssigns))
    return "";
  std::string rest;
  for (std::size_t i = last + 1; i <= sign; ++i) rest.append(tokens[i].text).append(" ");
  std::erase(rest, '\n');
  return rest + "0;";
}

}  // namespace

std::string VerilogMacros::Definition::With(const std::vector<std::string>& arguments) const {
  static const RE2 kPaste(" ` ` ");
  std::string text;
  for (const std::string& token : body) {
    const std::size_t index = std::ranges::find(parameters, token) - parameters.begin();
    const bool is_given = index < arguments.size() && !arguments[index].empty();
    text.append(" ").append(index == parameters.size() ? token : (is_given ? arguments : defaults)[index]);
  }
  RE2::GlobalReplace(&text, kPaste, "");
  return text + " ";
}

void VerilogMacros::AddDefinitions(std::string_view source) {
  static const RE2 kDefinition(R"((?m)^(?:\xef\xbb\xbf)?[ \t]*`define[ \t]+(\w+)((?:\\\r?\n|.)*))", RE2::Latin1);
  static const RE2 kMayAssign(R"([=;`]|\+\+|--)", RE2::Latin1);
  static const RE2 kContinuation(R"(\\\r?\n)", RE2::Latin1);
  static const RE2 kPaste("``", RE2::Latin1);
  re2::StringPiece rest = source;
  for (std::string name, text; RE2::FindAndConsume(&rest, kDefinition, &name, &text);) {
    RE2::GlobalReplace(&text, kContinuation, "\n");
    RE2::GlobalReplace(&text, kPaste, " ` ` ");
    const std::vector<VerilogToken> tokens = TokensOfVerilog(text);
    Definition definition;
    std::size_t i = kTokensOfPadding;
    if (text.starts_with('(')) {
      for (const std::string& item : ItemsWithin(tokens, i)) {
        definition.parameters.push_back(item.substr(0, item.find(' ')));
        definition.defaults.push_back(item.contains(" = ") ? item.substr(item.find(" = ") + 3) : "");
      }
      i = tokens[i].partner + 1;
    }
    definition.is_path = (tokens[i].kind == VerilogToken::Kind::kName ||
                          (tokens[i].kind == VerilogToken::Kind::kMacro && tokens[i + 1].text == ".")) &&
                         AfterPath(tokens, i + 1) + kTokensOfPadding == tokens.size();
    if (!definition.is_path && !RE2::PartialMatch(text, kMayAssign)) continue;
    for (; i + kTokensOfPadding < tokens.size(); ++i) definition.body.emplace_back(tokens[i].text);
    definitions_["`" + name].insert(std::move(definition));
  }
}

void VerilogMacros::AddOptions(std::string_view arguments) {
  static const RE2 kOption(R"((?:^|\s)(?:-D|\+define\+)(\S+))", RE2::Latin1);
  static const RE2 kValue(R"((\w+)=([^+]+))", RE2::Latin1);
  re2::StringPiece rest = arguments;
  for (re2::StringPiece option; RE2::FindAndConsume(&rest, kOption, &option);) {
    for (std::string name, text; RE2::FindAndConsume(&option, kValue, &name, &text);)
      AddDefinitions(std::string("`define ").append(name).append(" ").append(text));
  }
}

std::string VerilogMacros::Expand(std::string_view source) const {
  std::size_t bytes_left = kMostAddedBytes;
  return Expand(source, 0, bytes_left);
}

std::string VerilogMacros::Expand(std::string_view source, int depth, std::size_t& bytes_left) const {
  if (depth == kMostDepth || !source.contains('`')) return std::string(source);
  const std::vector<VerilogToken> tokens = TokensOfVerilog(source);
  std::string expanded;
  const char* copied = source.begin();
  for (std::size_t i = 0; i < tokens.size() && bytes_left > 0; ++i) {
    const auto found = definitions_.find(tokens[i].text);
    if (found == definitions_.end()) continue;
    const std::size_t first = i;
    std::vector<std::string> arguments;
    if (!found->second.begin()->parameters.empty() && tokens[i + 1].text == "(") {
      arguments = ItemsWithin(tokens, i + 1);
      i = tokens[i + 1].partner;
    }
    // Paths cannot stand side by side, so each but the last gets a statement of its own.
    const bool has_paths = found->second.size() > 1 && std::ranges::all_of(found->second, &Definition::is_path);
    const std::string between = has_paths ? RestOfAssignment(tokens, first, i) : "";
    if (has_paths && between.empty()) continue;
    const char* use = tokens[first].text.begin();
    expanded.append(copied, use);
    for (const Definition& definition : found->second) {
      const std::string text = definition.With(arguments) + (&definition == &*found->second.rbegin() ? "" : between);
      bytes_left -= std::min(bytes_left, text.size());
      expanded += Expand(text, depth + 1, bytes_left);
    }
    copied = tokens[i].text.end();
    expanded.append(std::count(use, copied, '\n'), '\n');
  }
  return expanded.append(copied, source.end());
}

}  // namespace tine
