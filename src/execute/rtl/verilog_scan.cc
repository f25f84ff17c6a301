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
  return IsAmong(sign, {"=", "<=", "+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=", "<<=", ">>=", "<<<=", ">>>="});
}

bool IsDirection(std::string_view word) { return IsAmong(word, {"input", "output", "inout", "ref"}); }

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
  ModuleScan(std::string_view file, const std::vector<VerilogToken>& tokens, Outline::Module& module,
             Outline::ByName<Outline::Ports>& subroutines)
      : file_(file), tokens_(tokens), module_(module), subroutines_(subroutines) {}

  void Run(std::size_t begin, std::size_t end) {
    for (std::size_t i = begin; i < end; ++i) {
      if (Text(i) == "`include" && Text(i + 1).size() > 2) {
        const std::string_view path = Text(i + 1).substr(1, Text(i + 1).size() - 2);
        module_.included.push_back(fmt::format("`{}", path.substr(path.rfind('/') + 1)));
      }
      if (!IsName(i)) continue;
      if (IsAmong(Text(i), {"task", "function"})) NotePorts(i, /*is_module=*/false);
      NoteWithinExpression(i);
      if (Text(i) == "import") NoteImports(i + 1);
      if (Text(i) == "clocking" && Text(i + 2) == "@") NoteClocking(i + 1, end);
      if (Text(i) == "modport") {
        module_.blocks.emplace(Text(i + 1));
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

  // module NAME import ...; #(..) (PORTS); or task NAME(PORTS); or task NAME; PORTS; ... endtask
  void NotePorts(std::size_t keyword, bool is_module) {
    std::size_t i = keyword;
    for (; (Text(i) != "(" || Text(i - 1) == "#") && (Text(i) != ";" || (is_module && Text(i - 2) == "::"));
         i = After(i))
      continue;
    Outline::Ports& ports = is_module ? module_.ports : subroutines_[std::string(Text(i - 1))].emplace_back();
    if (Text(i) == "(") return AddPorts(i + 1, ports);
    for (; !is_module && i + kTokensOfPadding < tokens_.size() &&
           !IsAmong(Text(i), {"endtask", "endfunction", "task", "function"});
         ++i) {
      if (IsDirection(Text(i))) AddPorts(i, ports);
    }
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
  // After a name, with its indices and members.
  std::size_t AfterParts(std::size_t i) const {
    for (i = AfterIndices(After(i)); Text(i) == ".";) i = AfterIndices(i + 2);
    return i;
  }
  std::size_t EndOfItem(std::size_t i) const {
    while (!IsAmong(Text(i), {",", ";", ")"})) i = After(i);
    return i;
  }

  // Those that are not in an index, or a member of another.
  std::vector<std::size_t> NamesWithin(std::size_t bracket) const {
    return NamesBetween(bracket + 1, tokens_[bracket].partner);
  }
  std::vector<std::size_t> NamesBetween(std::size_t begin, std::size_t end) const {
    std::vector<std::size_t> names;
    for (std::size_t i = begin; i < end; i = AfterIndices(i + 1)) {
      if (IsName(i) && Text(i - 1) != ".") names.push_back(i);
    }
    return names;
  }

  // The BUS of "BUS #(..)", given its last token.
  std::size_t BeforeParameters(std::size_t last) const {
    return Text(last) == ")" && Text(tokens_[last].partner - 1) == "#" ? tokens_[last].partner - 2 : last;
  }

  // PACKAGE::NAME, PACKAGE::*, ...
  void NoteImports(std::size_t first) {
    for (const std::size_t item : ItemsFrom(first)) {
      if (Text(item + 1) == "::") module_.imports[std::string(Text(item + 2))].emplace_back(Text(item));
    }
  }

  // NAME @(..); output SIGNAL, ALIAS = SIGNAL; endclocking
  void NoteClocking(std::size_t name, std::size_t end) {
    module_.blocks.emplace(Text(name));
    bool is_written = false;
    for (std::size_t i = name; i < end && Text(i) != "endclocking"; i = After(i)) {
      if (IsDirection(Text(i))) is_written = Text(i) != "input";
      if (!is_written || Text(i) != "=") continue;
      for (const std::size_t signal : NamesBetween(i + 1, EndOfItem(i))) NoteTarget(signal);
    }
  }

  // TYPE [..] NAME [..] = VALUE, NAME [..], ...
  void NoteDeclarations(std::size_t name) {
    std::size_t type = BeforeParameters(name - 1);
    while (Text(type) == "]") type = tokens_[type].partner - 1;
    const std::string_view next = Text(AfterIndices(name + 1));
    const bool is_type = IsName(type) ? !PrecedesUse(Text(type)) && !IsAmong(Text(type - 1), {":", "#", "@"})
                                      : Text(type) == "}" || (tokens_[type].kind == Kind::kMacro && next != "=");
    if (!is_type) return;
    while (IsName(name) && IsAmong(Text(AfterIndices(name + 1)), {",", ";", "=", ")"})) {
      const std::size_t end = EndOfItem(name);
      if (end != end_of_typedef_) module_.declarations.emplace(Text(name));
      if (!IsAmong(Text(type), {"logic", "reg", "wire"}))  // BUS NAME, or BUS.MODPORT NAME
        module_.instances[std::string(Text(name))].emplace_back(
            Text(Text(type - 1) == "." ? BeforeParameters(type - 2) : type));
      if (Text(end) != ",") break;
      name = end + 1;
    }
  }

  // Where each of those starts that are parted by commas.
  std::vector<std::size_t> ItemsFrom(std::size_t first) const {
    std::vector<std::size_t> items = {first};
    while (Text(EndOfItem(items.back())) == ",") items.push_back(EndOfItem(items.back()) + 1);
    return items;
  }

  void AddPorts(std::size_t first, Outline::Ports& ports) const {
    Outline::Port port;
    for (const std::size_t item : ItemsFrom(first)) {
      for (std::size_t i = item; !IsAmong(Text(i), {",", ";", ")", "="}); i = After(i)) {
        if (IsDirection(Text(i))) port.is_written = Text(i) != "input";
        if (IsName(i)) port.name = Text(i);
      }
      ports.push_back(port);
    }
  }

  // (SIGNALS, .PORT(SIGNALS), .PORT, .*)
  void NoteConnections(std::string_view to, std::size_t list, bool is_call) {
    Outline::ByName<Outline::Connection>& connections = is_call ? module_.arguments : module_.connections;
    for (std::size_t position = 0; const std::size_t i : ItemsFrom(list + 1)) {
      const bool is_named = Text(i) == ".";
      const Outline::Connection connection = {std::string(to), std::string(is_named ? Text(i + 1) : ""), position++,
                                              LineOf(i)};
      if (Text(i) == ".*") {
        std::vector<std::string>& others = connections[".*"].emplace_back(connection).others;
        for (const std::size_t other : ItemsFrom(list + 1)) {
          if (Text(other) == ".") others.emplace_back(Text(other + 1));
        }
      }
      for (const std::size_t signal : !is_named            ? NamesBetween(i, EndOfItem(i))
                                      : Text(i + 2) == "(" ? NamesWithin(i + 2)
                                                           : std::vector{i + 1}) {
        if (Text(signal - 1) != "::") connections[std::string(Text(signal))].push_back(connection);
        NotePath(signal, {.connection = connection, .is_argument = is_call});
      }
    }
  }

  void NoteTarget(std::size_t name) {
    if (Text(name - 1) != "::") module_.assignments[std::string(Text(name))].push_back(LineOf(name));
    NotePath(name, {.line = LineOf(name)});
  }

  // PACKAGE::NAME, or NAME[..].NAME...
  void NotePath(std::size_t name, Outline::PathAssignment path) {
    if (Text(name - 1) == "::") path.names.emplace_back(Text(name - 2));
    for (std::size_t i = name; i < AfterParts(name); i = AfterIndices(i + 1) + 1) path.names.emplace_back(Text(i));
    std::erase(path.names, "$root");
    if (path.names.size() > 1) module_.paths.push_back(std::move(path));
  }

  // What writes a variable and need be no statement: ++, --, the head of a `for`, and a call.
  void NoteWithinExpression(std::size_t name) {
    if (IsAmong(Text(name - 1), {"++", "--"}) ||
        (Text(name - 1) != "." && IsAmong(Text(AfterParts(name)), {"++", "--"})))
      NoteTarget(name);
    if (Text(name + 1) != "(") return;
    if (Text(name) != "for") {
      if (!IsDirection(Text(name + 2))) NoteConnections(Text(name), name + 1, /*is_call=*/true);
      return;
    }
    for (std::size_t i = name + 2; i < tokens_[name + 1].partner; i = After(i)) {
      if (Text(i - 1) != "." && Text(AfterParts(i)) != "<=") NoteAssignment(i);
    }
  }

  // MODULE #(..) NAME [..] (.PORT(SIGNALS), .PORT, .*)
  void NoteInstance(std::size_t type) {
    const std::size_t name = Text(type + 1) == "#" ? After(type + 2) : type + 1;
    if (!IsName(name) || Text(AfterIndices(name + 1)) != "(") return;
    const std::string of(Text(type));
    module_.instances[std::string(Text(name))].push_back(of);
    NoteConnections(of, AfterIndices(name + 1), /*is_call=*/false);
  }

  // Returns where the next one may start.
  std::size_t NoteAssignment(std::size_t target) {
    if (!IsName(target) && Text(target) != "{") return After(target);
    const std::size_t sign = AfterParts(target);
    if (!IsAssignment(Text(sign))) return sign;
    for (const std::size_t name : IsName(target) ? std::vector{target} : NamesWithin(target)) NoteTarget(name);
    return EndOfItem(sign);
  }

  const std::string_view file_;
  const std::vector<VerilogToken>& tokens_;
  Outline::Module& module_;
  Outline::ByName<Outline::Ports>& subroutines_;
  std::size_t end_of_typedef_ = 0;
};

}  // namespace

void VerilogOutline::Add(std::string_view file_name, std::string_view source) {
  const std::vector<VerilogToken> tokens = TokensOfVerilog(source);
  std::string name;
  std::size_t begin = kTokensOfPadding;
  const auto scan_up_to = [&](std::size_t end) {
    Module& module = modules_[name.empty() ? fmt::format("`{}", file_name) : std::exchange(name, "")];
    ModuleScan(file_name, tokens, module, subroutines_).Run(std::exchange(begin, end), end);
  };
  for (std::size_t i = begin; i < tokens.size() - kTokensOfPadding; ++i) {
    if (IsAmong(tokens[i].text, {"endmodule", "endinterface", "endpackage", "endprogram"})) scan_up_to(i + 1);
    if (!name.empty() || !IsAmong(tokens[i].text, {"module", "interface", "package", "program"})) continue;
    if (tokens[i - 1].text == "virtual" || tokens[i + 1].text == "class") continue;
    scan_up_to(i);
    name = tokens[i + (IsAmong(tokens[i + 1].text, {"automatic", "static"}) ? 2 : 1)].text;
    modules_[name].is_interface = tokens[i].text == "interface";
    ModuleScan(file_name, tokens, modules_[name], subroutines_).NotePorts(i, /*is_module=*/true);
    begin = i + 2;
  }
  scan_up_to(tokens.size() - kTokensOfPadding);
}

}  // namespace tine
