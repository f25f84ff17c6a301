// The part of VerilogOutline that reads a file.
#include <algorithm>

#include "execute/rtl/verilog_outline.h"
#include "execute/rtl/verilog_tokens.h"

namespace tine {
namespace {

using Kind = VerilogToken::Kind;
using Outline = VerilogOutline;

bool IsAmong(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

bool IsAssignment(std::string_view sign) {
  return IsAmong(sign,
                 {"=", "<=", "+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=", "<<=", ">>=", "<<<=", ">>>=", "++", "--"});
}

// A name after one of these is used, and not declared.
bool PrecedesUse(std::string_view word) {
  return IsAmong(
      word, {"begin",   "end",         "else",         "assign",  "force", "release", "return", "initial",  "final",
             "always",  "always_comb", "always_latch", "forever", "do",    "fork",    "join",   "join_any", "join_none",
             "endcase", "default",     "posedge",      "negedge", "edge",  "or",      "iff",    "disable",  "inside"});
}

// The tokens from `begin` to `end`, which are all of one module.
class ModuleScan {
 public:
  ModuleScan(std::string_view file, const std::vector<VerilogToken>& tokens, Outline::Module& module)
      : file_(file), tokens_(tokens), module_(module) {}

  void Run(std::size_t begin, std::size_t end) {
    for (std::size_t i = begin; i < end; ++i) {
      if (!IsName(i)) continue;
      if (Text(i) == "modport") {
        i = EndOfItem(i);
      } else if (Text(i) == "typedef") {
        end_of_typedef_ = EndOfItem(i);
      } else if (Text(i) == "begin" && Text(i + 1) == ":") {
        module_.blocks.emplace(Text(i + 2));
      } else if (!PrecedesUse(Text(i))) {
        NoteInstance(i);
        NoteDeclarations(i);
      }
    }
    for (std::size_t i = begin; i < end;) i = NoteAssignment(i);
  }

 private:
  std::string_view Text(std::size_t i) const { return tokens_[i].text; }
  bool IsName(std::size_t i) const { return tokens_[i].kind == Kind::kName; }
  std::string LineOf(std::size_t i) const { return fmt::format("{}:{}", file_, tokens_[i].line); }
  // After the token, and all that it opens.
  std::size_t After(std::size_t i) const { return std::max(i, tokens_[i].partner) + 1; }
  std::size_t AfterIndices(std::size_t i) const {
    while (Text(i) == "[") i = After(i);
    return i;
  }
  std::size_t EndOfItem(std::size_t i) const {
    while (!IsAmong(Text(i), {",", ";", ")"})) i = After(i);
    return i;
  }

  // Those that are not in an index, or a member of another.
  std::vector<std::size_t> NamesWithin(std::size_t bracket) const {
    std::vector<std::size_t> names;
    for (std::size_t i = bracket + 1; i < tokens_[bracket].partner; i = AfterIndices(i + 1)) {
      if (IsName(i) && Text(i - 1) != ".") names.push_back(i);
    }
    return names;
  }

  // TYPE [..] NAME [..] = VALUE, NAME [..], ...
  void NoteDeclarations(std::size_t name) {
    std::size_t type = name - 1;
    while (Text(type) == "]") type = tokens_[type].partner - 1;
    const std::string_view next = Text(AfterIndices(name + 1));
    const bool is_type = IsName(type) ? !PrecedesUse(Text(type)) && !IsAmong(Text(type - 1), {":", "#", "@"})
                                      : Text(type) == "}" || (tokens_[type].kind == Kind::kMacro && next != "=");
    if (!is_type) return;
    while (IsName(name) && IsAmong(Text(AfterIndices(name + 1)), {",", ";", "=", ")"})) {
      const std::size_t end = EndOfItem(name);
      if (end != end_of_typedef_) module_.declarations.emplace(Text(name));
      if (Text(end) != ",") break;
      name = end + 1;
    }
  }

  // MODULE #(..) NAME [..] (.PORT(SIGNALS), .PORT, .*)
  void NoteInstance(std::size_t type) {
    const std::size_t name = Text(type + 1) == "#" ? After(type + 2) : type + 1;
    if (!IsName(name) || Text(AfterIndices(name + 1)) != "(") return;
    const std::string of(Text(type));
    module_.instances[std::string(Text(name))].push_back(of);
    const std::size_t list = AfterIndices(name + 1);
    for (std::size_t i = list + 1; i < tokens_[list].partner; i = After(i)) {
      if (Text(i) == ".*") module_.connections[".*"].push_back({of, "", LineOf(i)});
      if (Text(i) != "." || !IsAmong(Text(i - 1), {"(", ","})) continue;
      for (const std::size_t signal : Text(i + 2) == "(" ? NamesWithin(i + 2) : std::vector{i + 1}) {
        module_.connections[std::string(Text(signal))].push_back({of, std::string(Text(i + 1)), LineOf(i)});
      }
    }
  }

  // Returns where the next one may start.
  std::size_t NoteAssignment(std::size_t target) {
    if (!IsName(target) && Text(target) != "{") return After(target);
    std::size_t sign = AfterIndices(After(target));
    while (Text(sign) == ".") sign = AfterIndices(sign + 2);
    if (!IsAssignment(Text(sign))) return sign;
    for (const std::size_t name : IsName(target) ? std::vector{target} : NamesWithin(target)) {
      module_.assignments[std::string(Text(name))].push_back(LineOf(name));
    }
    return EndOfItem(sign);
  }

  const std::string_view file_;
  const std::vector<VerilogToken>& tokens_;
  Outline::Module& module_;
  std::size_t end_of_typedef_ = 0;
};

}  // namespace

void VerilogOutline::Add(std::string_view file_name, std::string_view source) {
  const std::vector<VerilogToken> tokens = TokensOfVerilog(source);
  std::string name;
  std::size_t begin = kTokensOfPadding;
  const auto scan_up_to = [&](std::size_t end) {
    ModuleScan(file_name, tokens, modules_[std::exchange(name, "")]).Run(std::exchange(begin, end), end);
  };
  for (std::size_t i = begin; i < tokens.size() - kTokensOfPadding; ++i) {
    if (IsAmong(tokens[i].text, {"endmodule", "endinterface", "endpackage", "endprogram"})) scan_up_to(i + 1);
    if (!name.empty() || !IsAmong(tokens[i].text, {"module", "interface", "package", "program"})) continue;
    if (tokens[i - 1].text == "virtual" || tokens[i + 1].text == "class") continue;
    scan_up_to(i);
    name = tokens[i + (IsAmong(tokens[i + 1].text, {"automatic", "static"}) ? 2 : 1)].text;
    modules_[name].is_interface = tokens[i].text == "interface";
    begin = i + 2;
  }
  scan_up_to(tokens.size() - kTokensOfPadding);
}

}  // namespace tine
