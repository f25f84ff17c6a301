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

}  // namespace

std::string VerilogMacros::Definition::With(const std::vector<std::string>& arguments) const {
  static const RE2 kPaste(" ` ` ");
  std::string text;
  for (const std::string& token : body) {
    const std::size_t index = std::ranges::find(parameters, token) - parameters.begin();
    text.append(" ").append(index < std::min(parameters.size(), arguments.size()) ? arguments[index] : token);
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
    if (!RE2::PartialMatch(text, kMayAssign)) continue;
    RE2::GlobalReplace(&text, kContinuation, "\n");
    RE2::GlobalReplace(&text, kPaste, " ` ` ");
    const std::vector<VerilogToken> tokens = TokensOfVerilog(text);
    Definition definition;
    std::size_t i = kTokensOfPadding;
    if (text.starts_with('(')) {
      for (const std::string& item : ItemsWithin(tokens, i))
        definition.parameters.push_back(item.substr(0, item.find(' ')));
      i = tokens[i].partner + 1;
    }
    for (; i + kTokensOfPadding < tokens.size(); ++i) definition.body.emplace_back(tokens[i].text);
    definitions_["`" + name].insert(std::move(definition));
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
    const char* use = tokens[i].text.begin();
    expanded.append(copied, use);
    std::vector<std::string> arguments;
    if (!found->second.begin()->parameters.empty() && tokens[i + 1].text == "(") {
      arguments = ItemsWithin(tokens, i + 1);
      i = tokens[i + 1].partner;
    }
    for (const Definition& definition : found->second) {
      const std::string text = definition.With(arguments);
      bytes_left -= std::min(bytes_left, text.size());
      expanded += Expand(text, depth + 1, bytes_left);
    }
    copied = tokens[i].text.end();
    expanded.append(std::count(use, copied, '\n'), '\n');
  }
  return expanded.append(copied, source.end());
}

}  // namespace tine
